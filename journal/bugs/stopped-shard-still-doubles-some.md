# A casualty, or a craft in a crowd, that sails out of a stopped shard can be live twice

- State: open
- Kind: picture
- Found by: a review of the records
- Test: `StoppedShardTest.aCasualtyThatTheStoppedShardHadIsLiveOnce`

A shard with no majority cannot end its tracks, so a craft that comes out of it is [kept unconfirmed](../leaving-a-stopped-shard.md) in the next. A casualty is exempt, so that her alarm is never in doubt, and both her tracks are then live.
In twelve simulated runs with crowds, 68 other craft were doubled too. In those that were read, an older track had lost its own ship and passed to one that came out.

Doubting nameless tracks that coast into stopped water left 50, but demoted craft that were never there.
