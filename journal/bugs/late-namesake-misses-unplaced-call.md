# A call with no position never reached a namesake that appeared under 10 s before the other cancelled

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes of distress
- Test: `DistressSignalsTest.aCallWithNoPositionReachesANamesakeThatAppearsJustBeforeTheOtherCancels`

Such a call was offered to namesakes every 10 s while it stood. It is now offered once more as it is cancelled.
