# A fix to tables moved times that were headed as UTC, and flipped some latitudes

- State: fixed
- Kind: feeds
- Found by: an independent test of the fixes
- Test: `AsSavedTest.aHeadingOutranksTheCellsBesideIt`

It came with [the fix for misread tables](csv-misread-in-silence.md), and was never released. A column with the ship's zone overrode `Time (UTC)`. `Lat (deg S)` was read as the unit "degs".
Beside `Lon (W)`, a wind from `S` was taken for the latitude's hemisphere. A heading now outranks the cells beside it.
