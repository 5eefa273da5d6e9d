# A forwarder that sends each ship's last AIS report lost fresh ones in every batch

- State: fixed
- Kind: data
- Found by: an independent test with feeds as people set them up
- Test: `BacklogTest.aHubsLastReportsAreNotDatedBackByAGuess`

Thirty boats' last reports came every 30 s, in the order of their numbers, and half were logged as "old reports came in no order". One report of over 25 s made the batch pass for a backlog, whose minutes were then counted through seconds in no order.

A batch in no order is now dated by its own seconds if nearly all lie within the last 35 s, since those of old reports would lie all round the minute. The ships' runs can still overrule that.

The first version also dated back a ship whose clock is 24 to 34 s slow, on a link that sends every 4 s, and she was never shown. An independent test found that.
A report is now dated back no further than the silence before its batch (`BacklogTest.aSlowClockOnALinkThatSendsInBatchesIsNoDelay`).
