# Playback claimed a time whose trails some shards had dropped

- State: fixed
- Kind: reads
- Found by: an independent test of history
- Test: `PlaybackTest.noTimeIsGivenOrClaimedThatOneShardHasDropped`

Each node has its own horizon, and `oldest` was the earliest of them. It is now no earlier than the latest time that any shard has dropped, and nothing
from before that is given. A shard that has dropped nothing does not move it.
