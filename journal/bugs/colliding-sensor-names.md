# Sensor names with one hash code stalled the cluster for other senders, also after they had stopped

- State: fixed
- Kind: access
- Found by: an independent stress test
- Test: `CollidingNamesTest`

2,000 reports a second, each under a new name made of `Aa` and `BB`, kept another sender's posts from being saved for over a minute. Tables that are
keyed by a sensor's name looked through all such names at each step: `IdSet`, whose key had no order, and the open-addressed ones in `TextColumn`,
`DistressLane`, `Chunk`, `Contributors` and the ledger's copy.

All are now a `HashMap` with keys that have an order, so a crowded bucket becomes a tree. A seeded hash was rejected, since the simulation must
repeat. It costs a boxed number for each run of names in a column.

Thinning still tells sensors apart by a hash of their names, which clients compute too. A name that is chosen to match another's is thinned together
with it in overload.
