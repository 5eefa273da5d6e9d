# Nameless aircraft over a coast are live for only 82% of the time

- State: open
- Kind: picture
- Found by: a review of the journal
- Test: `SkiesTest.theyAreLiveAsLongOverACoastAsOverOpenSea`

Over open sea it is [98.6%](../flights.md). The test's two skies give 85%. The missing aircraft have no track on the screen at all, some through 30 plots in a row.

Four skies gave 88.7%, and none of these was kept:

| change | live, % |
| --- | --- |
| A plot that carries on a likely flight's run does not count as clutter | 89.0 |
| Runs are sought among five times as many strays | 77.9, since sea clutter then crowds the search |
| The same, for rough plots only | 88.3 |
