# A webhook got new distress only after a whole backlog of cautions

- State: fixed
- Kind: distress
- Found by: an independent test of the limits
- Test: `WebhookSenderTest.newDistressGoesAheadOfABacklog`

A round read the alerts once and posted them all, so a call waited 25 s. Each post is now chosen from a fresh read, with distress first. That costs a scan of the node's alerts for each post.
