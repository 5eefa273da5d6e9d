# A new cluster under a heavy load refuses part of its first seconds

- State: open
- Kind: overload
- Found by: a review of the records
- Test: `PassingQueueTest.soDoesOneOnASlowerWorker`

At 400,000 reports a second, 0.11.0 refused 1.7 to 4.7% of its first minute. [Taking reports first](../cost-of-0.13.0.md) should help, but was not run at that rate. Nor was a new coast of 9,000 on one core, which was 71 to 74% shown after 6 s.

A new coast's queue now [begins no strain](../passing-queues.md), unless the worker is far behind. If it is, the strain still closes all young water, and throws away rows that could have been published, as the test shows. That rate was not run again.

**Tried:** beginning no strain until 90% of what was offered waits, or 35% is refused, in place of 70 and 25%. The test then refused 44,000 rows for 132,000, but 2% of the saved took over 3 s. Half a second off the wait did not cure that.
One real node on two cores, with 50,000 objects, refused 28 and 36% of its first 16 s, against 32 and 26% without the change. Its worst 10 s had a p99 of 3.1 and 3.3 s, against 2.8. So it was left out.
