# If the cluster is away or paused, a call without a position can leave an alarm on a ship that has cancelled, until it runs out

- State: open
- Kind: distress
- Found by: an independent test of the fixes
- Test: `CallsTest.aCancellationThatWaitedOutAnOutageEndsTheCallBeforeIt`

After 25 s the cancellation would be refused as late under its true time. Under a new time it could end a later call that another feed has heard, and the node cannot see when a track last signalled.
A call that was in flight to a paused node is placed as of the node's waking, which also puts it after its cancellation.

So the alarm stays for its 15 minutes. A fix needs both to carry their true times to the tracker. Keeping only a craft's last word in the feed mended just the call that had not been sent yet.
