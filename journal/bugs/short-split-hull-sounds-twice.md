# A small casualty under way whose echo splits often raises a false second alert

- State: open
- Kind: distress
- Found by: a second reading of changed tests
- Test: `AlarmLifeTest.aCasualtyOf40MetresWhoseEchoSplitsHasOneAlarm`

This is new in 0.15.0, as the price of [marking both places](../two-places-for-a-casualty.md) when a casualty may have sunk beside her lifeboat. The end of a split looks just like that.
After a split of 100 s, a hull of 30 m gets the second alert in 78 runs of 100, one of 40 m in 39, and one of 60 m in one. Her own alarm still follows her, and the second is unconfirmed.

The test passed on 0.14.0, where the alarm left with such a lifeboat instead. Her stated length, if she has one, might tell the two apart.
