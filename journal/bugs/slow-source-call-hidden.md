# If a source states its own times and its clock is slow, its new call can be taken for a cancelled one, and its cancellation can miss

- State: fixed
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `CallOrderTest.aNewCallFromASlowClockRaisesAnAlertWithTheDoubt`, `WatchTest.aSenderWithASlowClockCancelsItsOwnCall`

A feed now [corrects its own clock](slow-feed-placed-call-hidden.md). That does not reach times in tag blocks or CoT events, programs that post for themselves, or a feed that no node has answered yet.
A call with a position is then hidden if it follows a cancellation by less than the clock's error.

The cluster cannot mend this. In the first test, the new call is the same in every field as the cancelled call would be if it came 20 s late. Raising it would undo [the order of calls](calls-out-of-order-after-outage.md).
A program can correct its times by `now` from `/v1/whoami`.

## The fix

The cluster still cannot tell the two apart, but an alert can now say so. A call that is dated before a cancellation, and that reached the cluster after it with no age to account for that, raises
an alert with `doubt`. A sensor's cancellation is compared with that sensor's own calls, so a slow clock cancels what it has raised.

If the slow clock has also gone into the stated age, the call claims to be the cancelled one. That was [a bug of its own](slow-clock-call-raises-nothing.md).
