# One sender's stalled uploads made an idle node refuse every other sender

- State: fixed
- Kind: access
- Found by: an independent stress test
- Test: `GreedyClientsTest.stalledUploadsKeepNoOtherSenderOut`

200 uploads that stopped just before their end gave 429 to another token's single reports. Bodies that were still coming counted as work, and past one
and a half times that budget every sender was refused alike. Unread replies and posts without a body counted too.

Only whole, unanswered requests now count as work, and a sender with under half of an equal part of them is not refused. Bodies on their way count
toward [the budget for clients](stalled-downloads-hang-node.md), where the stalled ones give way first, with 429. `harborwatch_ingest_in_flight_bytes`
leaves them out.
