# Playback gives an identity its first name before that was saved

- State: open
- Kind: reads
- Found by: the audit
- Test: none yet. The audit's `names` judge finds it when an identity has no name for its first half minute.

Two drones' first names were saved 50 s after their tracks began, because the node that was asked was down. Playbacks whose `to` lay up to 16 s before that showed those names.
The interface says that each track is as it was at `to`. The directory keeps when a name was replaced, but not when the first one began, which is the likely cause.
