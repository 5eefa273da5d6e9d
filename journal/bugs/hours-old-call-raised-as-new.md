# An old call or cancellation without a position counted as new, whatever its age

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes
- Test: `FeedTest.wordsWithoutAPositionOutlastAnOutageAndARestartHoweverOldAndKeepTheirOrder`; such a call is now delivered, under its own time

It came with [the fix for calls without a position](call-without-any-position.md), and no release had it. The feed dated each call by its arrival, for fear of a radio's clock, so a cancellation that was two hours old ended a true call.
A call now keeps its decoded time, and a cancellation is saved under that.
