# Two feeds that are given the same token and `--name` pass for one, so the death of either goes unnoticed

- State: open
- Kind: feeds
- Found by: an independent test of edge cases
- Test: `SensorWatchTest.theDeathOfOneOfTwoFeedsUnderOneNameIsNoticed`

The cluster keeps whichever spoke last. The default name and the shipped service both have the machine's name in them, so this takes a name set by hand. Give each feed its own.

A feed's word on its health could carry a mark of its spool, and the cluster could warn when two marks take turns under one name.
