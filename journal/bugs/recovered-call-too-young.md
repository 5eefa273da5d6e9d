# After a feed's restart, a cancelled call in its spool can be raised again with a doubt

- State: fixed
- Kind: distress
- Found by: a reading of the feeds
- Test: `FeedTest.aCallThatARestartFindsInTheSpoolHasItsTrueAge`

`Forwarder.resendRecovered` counted a spooled batch's age from the restart. It now counts from the time of the batch's file, so the spool's format is unchanged.
