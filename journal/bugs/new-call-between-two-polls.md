# A new call stays acknowledged if it follows a cancellation within a few seconds

- State: open
- Kind: distress
- Found by: reading the fix of [a related bug](new-call-stays-acknowledged.md)
- Test: `distress.test.ts`, "a call that follows a cancellation between two polls"

The console polls every 2 s, and a reply may be 2 s old. If a ship cancels and calls again between two replies, the page sees no end and no gap. The row stays in the
bar as an emergency, but does not ask to be acknowledged again.

Nothing was tried. The fix is for `/v1/emergencies` to say when each alarm began, which the tracker does not keep.
