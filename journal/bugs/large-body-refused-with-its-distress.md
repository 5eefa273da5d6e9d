# In a flood, a body of over 32 KiB gets 503 unread, and the distress in it is lost

- State: fixed
- Kind: distress
- Found by: a review of the limits that 0.9.0 documented
- Test: `FloodedGatewayTest.theDistressInLargeBodiesIsSavedHoweverLongTheyWaitAndTheyHoldUpNoSmallOne`, `SenderQueuesTest`, `LaneTest.muchDistressGoesInSmallRequestsUnlessTheyWouldRunOut`

**How it showed.** Three nodes shared one core. A plain client posted 540,000 lines a second for 15 s, in bodies of 2,000, with a timeout of 5 s and one retry. Of its bodies, 150 ended with a beacon of their own.
On 0.9.0, three runs left 62, 87 and 74 of those beacons out of the picture for good.

Nobody else lost any: not another token's large bodies, nor small requests, the Java client or `harbor-watch feed` under the flooder's token. Each sender has its own turns, and our clients send distress apart.

**The cause.** [The cure for swamped loops](c4-json-swamps-event-loops.md) answered 503 to a body that had waited 2 s, and closed its connection. Behind such a wait the newest went first, so most bodies were never looked at.

**The fix.** No body is turned away for having waited. Behind a long wait, every fourth that begins is the oldest. Its distress is saved even if its sender has given up by then.
A body that waits no longer counts as stalled, which had made it the first to lose its memory. The Java client keeps a request of distress under 32 KiB, so that it waits for no turn.

**What it costs.** A flood that is past what the nodes can receive now meets its own timeout, where it got 503 after 2 to 4 s. Neither is a verdict. [The runs](../overload.md#no-body-is-dropped) have the figures.

**What was tried.** Taking bodies in order also lost no distress, but nine requests in ten then timed out, since each retry queued behind bodies that had been given up. Taking every second from the old end left more distress unconfirmed than every fourth.
Searching an overdue body for distress alone, and answering 503, was not built. By the profile it costs three fifths of a true refusal, and brings a retry.

What is left is in [E4](e4-distress-unsaved-in-flood.md).
