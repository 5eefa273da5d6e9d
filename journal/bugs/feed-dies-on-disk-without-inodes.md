# A feed exits at every report once its disk has no inodes left

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `FeedTest.aDiskThatTakesNoNewFileStopsNoReport`

Only a lack of bytes counted as a full disk. Any failed change of the spool or the refusal log is now logged, and the feed sends
unspooled.
