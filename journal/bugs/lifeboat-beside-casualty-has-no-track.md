# A boat that radar first sees within 80 m of a casualty, such as its lifeboat, can have no track until it draws off

- State: fixed
- Kind: picture
- Found by: a review of the journal
- Test: `AlarmLifeTest.aLifeboatThatKeepsCloseToItsCasualtyIsOnTheScreen`

Its plots are taken for the casualty's other end. That is the cost of [keeping an alarm on a ship whose echo splits](split-echo-leaves-alarm-behind.md).
The casualty still goes by the middle of the two plots, but one of them now also feeds a track of its own. That is unconfirmed, and no company, while the two pass for a hull's ends (`Casualties.mayBeItsEnd`).
A scan's only plot is the casualty's. Without that last rule, an alarm was left behind within the first 40 runs. Making every plot dearer for the new track starved it.

| the boat lies | 30 m astern | 50 m astern | 80 m astern | 50 m abeam |
| --- | --- | --- | --- | --- |
| Hidden after a minute, of 100 runs, before | 100 | 96 | 30 | 70 |
| Now | 0 | 0 | 0 | 0 |

Of 2,000 hulls of 40 to 250 m that split for a minute, none left its alarm behind or was live twice. The cost: such a casualty can have an unconfirmed track on one end while it is split.
