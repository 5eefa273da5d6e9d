# A call without a position outlived a cancellation that had one, and was later raised on the ship

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes
- Test: `CallsTest.aCancellationThatIsSavedAsAnObservationEndsAListedCall`

It came with [the fix for calls without a position](call-without-any-position.md), and no release had it. The list of calls knew nothing of a cancellation that came as an observation. A feed then posted every cancellation there too, which [ended other ships' alarms](namesake-cancels-through-feed.md). Now [the node tells the list](report-does-not-cancel-listed-call.md).
