# Nameless aircraft over a coast are live for only 93% of the time

- State: open
- Kind: picture
- Found by: a review of the journal
- Test: `SkiesTest.theyAreLiveAsLongOverACoastAsOverOpenSea`

Over open sea it is [98.6%](../flights.md). The test's two skies gave 84%, and now give about 94%.

The sea radars' strays were searched together with an air radar's. They crowded its earlier scans out, and each counted as a further chance for a run to line up, so true runs were never proven.
A rough plot that finds other sensors' sharp strays around it is now held against rough ones alone (`Runs`). That took three skies from 84, 86 and 53% to 94, 94 and 85%. With the coast taken away, they give 98, 98 and 94%.

Also following every rough plot that a ship explains gave the third sky 86%, but made a false flight of a coarse sensor's plots of ships. It was not kept.

Before that, four skies gave 88.7%, and none of these was kept:

| change | live, % |
| --- | --- |
| A plot that carries on a likely flight's run does not count as clutter | 89.0 |
| Runs are sought among five times as many strays | 77.9, since sea clutter then crowds the search |
| The same, for rough plots only | 88.3 |
