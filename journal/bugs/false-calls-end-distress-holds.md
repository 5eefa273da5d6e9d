# After 9,000 false calls real distress got no hold, and releasing holds made no room

- State: fixed
- Kind: data
- Found by: an independent test of the limits
- Test: `HoldsTest.falseCallsLeaveNoCallUnheldAndGoInSmallEdits`

No sender had a share, and the marks of released holds counted. One sensor now gets two thirds of the room. Shares alone would not do, since a token can name any number of sensors: a call with no room widens the hold that has to grow least.
Edits have up to 200 holds, go on while a shard is missing, and have their own thread. A flood makes the archive keep more than was asked.
