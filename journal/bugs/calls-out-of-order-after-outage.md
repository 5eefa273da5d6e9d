# If the cluster is away for over 25 s, a cancellation whose feed has no position for the ship leaves its alarm to run out by itself

- State: open
- Kind: distress
- Found by: an independent test of the fixes
- Test: `CallsTest.aCancellationThatWaitedOutAnOutageEndsTheCallBeforeIt`

Under its true time the cancellation would be refused as late. Under a new time it could end a later call that another feed has heard, and the node cannot see when a track last signalled.
So the alarm stays for its 15 minutes. A fix needs the cancellation to carry its true time to the tracker.

The other half is fixed: a call that was cancelled while it waited is no longer sent.
