# The test of a modest sender was halved to 2,000 rows a second when it failed

- State: fixed
- Kind: tests
- Found by: a review of the tests' history
- Test: `OverloadTest.aSenderWithinItsShareLosesNothingBesideAFloodOrCostlyRows`

It hid [E5](e5-modest-sender-refused.md). It is back with 4,000 rows and no refusal. The old wait of 500 ms holds beside a flood of reports. Beside a flood
of ships the bound is 1,000 ms, and the promised 3 s in one new case, since the real tracker's births make single steps long.
