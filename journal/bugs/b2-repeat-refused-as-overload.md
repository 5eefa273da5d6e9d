# A busy node can refuse a repeat of a saved report as `overload`

- State: open
- Kind: overload
- Found by: the outside audit
- Test: `BusyGatewayTest.whatMayBeARepeatIsNotRefusedUnread`

A gateway that is behind answers 429, or takes a body's distress alone and refuses the other lines unread. Only a cell's worker knows what is saved,
and the first attempt may have gone through another node. The reply now says only that this attempt saved nothing, which is true.

One fix was tried and undone: 503, an unknown outcome, for all that a gateway sheds. It left a plain sender with no explicit refusal in a flood,
against the third promise, and had it send the same rows again into that flood. That was worse than this bug. What remains to try is to read a shed
body's ids alone, and ask the workers.
