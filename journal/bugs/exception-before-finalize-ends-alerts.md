# Before `finalize`, a new exception ends all its rule's alerts

- State: fixed
- Kind: rules
- Found by: an independent test of the upgrade
- Test: `EditionsTest.aRuleKeepsItsAlertsThroughANewExceptionOnceEveryNodeCan`

A rule kept its key only from level 3, since a node of 0.12.0 gives it another. It now does once every node has been upgraded. While any runs 0.12.0, or after going back, the alerts end and are raised anew, as that release's manual says.
