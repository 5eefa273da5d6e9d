# Zoomed in, playback drops some ships and misplaces others

- State: fixed
- Kind: reads
- Found by: an independent test of the console
- Test: `playback.test.ts`, "zoomed in, an object is shown between two reports"

History gives the points inside a box. A ferry that reports once a minute crosses a close view between two of them, so it was missing, or stood at the
last point that was inside.

The console now loads 3 km more on each side, and draws a track only while the history says that it was shown there. Exports and the count of tracks
are cut to the area itself. An object that moves more than 3 km between two loaded positions can still be missing at the edge of a close view.
