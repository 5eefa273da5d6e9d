# For 15 minutes after a cancellation, a feed cancelled the craft's new calls itself

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes
- Test: `CallsTest.aCancellationEndsACallThatAnotherFeedStillOffersButNotANewOne`

It came with [the fix for calls without a position](call-without-any-position.md), and no release had it. The feed asked whether the craft had cancelled, and not when. It now keeps each craft's last word by its time.
