# A forwarder that sends each ship's last AIS report lost fresh ones in every batch

- State: fixed
- Kind: data
- Found by: an independent test with feeds as people set them up
- Test: `BacklogTest.aHubsLastReportsAreNotDatedBackByAGuess`

Thirty boats' last reports came every 30 s, in the order of their numbers, and half were logged as "old reports came in no order". One report of over 25 s made the batch pass for a backlog, whose minutes were then counted through seconds in no order.

A batch in no order is now dated by its own seconds if nearly all lie within the last 35 s, since those of old reports would lie all round the minute. The ships' runs can still overrule that.
