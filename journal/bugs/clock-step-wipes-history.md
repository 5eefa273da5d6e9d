# Clocks that were slow for a moment made a full disk budget delete the newest observations

- State: fixed
- Kind: data
- Found by: an independent test of history
- Test: `KeptObservationsTest.theBudgetTakesTheOldestFirstWhateverTheClocksHaveDone`

For the budget, a segment was dated by the earliest time in it or in any later one. One segment from a slow clock gave its date to all before it, and
they went at once. `oldest` went back with it, and so claimed them.

Each segment now has the shard's running time at which it was written, which no jump of the clocks changes. The budget takes them in that order.
`Expired` keeps the latest time that has gone, and `oldest` never falls below it, unless time has since stepped back over it and stayed there.
A clock that was fast and has been corrected looks just like one that is now slow. In that one case `oldest` follows the clocks of now.

Trails had the same mistake: the budget took their quarters of an hour by date, so those of a fast clock stayed while the newest went. `Budget` now
orders them by when the shard last ran through them. Trails that a slow clock dated before the horizon still go once it is corrected.

Checkpoints have version 5. The segments of an older one get their ages from their times, once.
