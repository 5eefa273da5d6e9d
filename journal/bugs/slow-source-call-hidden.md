# If a source states its own times and its clock is slow, its new call can be taken for a cancelled one, and its cancellation can miss

- State: open
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `CallOrderTest.aNewCallFromASlowClockRaisesTheAlarm`, `CallsTest.aSenderWithASlowClockCancelsItsOwnCall`

A feed now [corrects its own clock](slow-feed-placed-call-hidden.md). That does not reach times in tag blocks or CoT events, programs that post for themselves, or a feed that no node has answered yet.
A call with a position is then hidden if it follows a cancellation by less than the clock's error.

The cluster cannot mend this. In the first test, the new call is the same in every field as the cancelled call would be if it came 20 s late. Raising it would undo [the order of calls](calls-out-of-order-after-outage.md).
A program can correct its times by `now` from `/v1/whoami`.
