# A feed gives up a report that the cluster could not save within 30 s, and logs it in `refused.jsonl`

- State: unavoidable
- Kind: feeds
- Found by: the outside audit
- Test: `FeedTest.overloadIsRetriedAndEveryOtherRefusalIsLoggedWithItsReport`

The third promise has the cluster refuse a report that is over 30 s old, so no feed can save one. It retries until then, and keeps the whole report in
its log of refusals, which is now [durable](refusal-not-durable.md) and [true](unsent-reports-logged-as-unknown.md).
