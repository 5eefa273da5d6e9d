# About 20 s after a takeover, boats that pass ships at anchor are unconfirmed for 3 to 10 s

- State: fixed
- Kind: picture
- Found by: an independent test of the takeover fixes
- Test: `TakeoverTest.boatsThatPassShipsAtAnchorAreDoubtedNoMoreAfterATakeover`

A takeover forgets trails and scans, and three rules took what was forgotten for evidence against a track:

- `Passage` no longer knew that the boat had come from elsewhere, so one missed scan made it a possible echo. That was the long part.
- `Detections` counted only the scans since, so one or two misses outweighed a long company. That could also merge the two tracks.
- `Suspicion` saw a track with no plots and a vaguer filter, and doubted it at once.

The scans take 160 bytes a track and change with each plot, so they stay out of the row. But the row holds their verdict: the track was live. Each of the three now starts from
that. A settled, live track has come along its course, has been seen together with its live neighbours, and has had its usual plots. Real scans replace that presumption as they come.
It is not made after an outage of over 5 s, nor for a neighbour across a shard's edge.

With a tenth of plots missed, a takeover cost each boat 9 to 13 s as unconfirmed, and now 0.3 to 1.1 s. Most of the rest falls on boats that were in doubt at that moment. With none missed it costs nothing.
On three new seeds of 2,500 objects, with a takeover 25 s before the end:

| before, and now | on the screen, % | live, % | long doubles | with unconfirmed tracks |
| --- | --- | --- | --- | --- |
| `tessaly-storm` | 99.89, 99.92 | 98.32, 99.36 | 0, 0 | 3, 3 |
| `real-coast` | 99.89, 99.91 | 98.88, 99.38 | 0, 0 | 49, 50 |

The cost: a double that is live at the takeover can take a few scans longer to be merged. Of 2,000 new small worlds with a takeover, 41 had a long double, against 38 without the presumption.
Leaving it out for moving pairs, in `Passage` or in `Echoes`, changed nothing. [Other differences](takeover-changes-some-small-worlds.md) remain.
