# A boat that radar first sees within 80 m of a casualty, such as its lifeboat, can have no track until it draws off

- State: open
- Kind: picture
- Found by: a review of the journal
- Test: `AlarmLifeTest.aLifeboatThatKeepsCloseToItsCasualtyIsOnTheScreen`

Its plots are taken for the casualty's other end. That is the cost of [keeping an alarm on a ship whose echo splits](split-echo-leaves-alarm-behind.md).
Left to try: show the second plot as an unconfirmed track, which does not count as the casualty's company.
