# Without the controller, distress reached a webhook up to 7 s late

- State: fixed
- Kind: distress
- Found by: an independent test of replicas and reads
- Test: `WebhookSenderTest.withoutTheControllerASenderThatIsBehindPostsAtOnceAndHoldsItsProgress`

A sender whose progress was over 30 s old first asked the controller whether a shard had dropped alerts. That failed after 2 s, was taken for the receiver's failure, and cost a rest of 5 s, again and again.

The question is now asked beside the posts, as the archive is. Dropping it would have skipped alerts, so the progress waits for the answer.
