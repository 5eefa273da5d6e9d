# Just after a takeover, one wild fix is shown as a live ship beside the real one

- State: fixed
- Kind: picture
- Found by: the cluster simulation, in about one seed of 2,000, and traced by an independent test of the tracker
- Test: `WildFixAfterTakeoverTest.aLoneFixIsLiveOnlyWhereNoRadarWouldHaveSeenItsShip`

A ship that only radar had reported sent a first fix that was kilometres off, in a worker's first seconds. That fix was live until the next came.

A lone fix waits for a second report where radars watch. `RadarCover` knows where that is, and what share of the ships they see. A new worker began
without it, and took "not known" for "no radar here".

The cover is now saved with the sensors' models every 5 s, and goes along when cells change owner. For 15 s after a takeover, a ship that no scan has seen yet does
not lower the share.

Doubting every lone fix in a new worker's first 75 s also cures it. That was not done, because a takeover would then turn ships at anchor unconfirmed.

It costs about 16 bytes for each 6 km square of watched water, in each snapshot. Snapshots and parcels carry it at their ends, and those without it are still read.
