# Exports hold unmarked positions from outside the period, and draw a line round the world at 180°

- State: fixed
- Kind: reads
- Found by: an independent test of the console
- Test: `playback.test.ts`, "GDAL opens a GeoJSON export" and "a ship is there until it was ended"

A ship with no report in the period is exported at its last position before, and nothing said so. A feature's properties were the reply's, with positions
before and after the period. Such a row is now marked `before_period`, a feature's own position is its last in the export, and lines are cut at the
antimeridian. A track's export says that reports which went to another track are left out.

CSV gains three columns at its end. GeoJSON loses `before` and `after`.
