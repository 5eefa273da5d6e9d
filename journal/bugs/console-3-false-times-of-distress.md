# Playback and exports give false times for distress

- State: fixed
- Kind: distress
- Found by: an independent test of the console
- Test: `playback.test.ts`, "a distress of some seconds"

The history's side is in [b6-playback-misdates-distress](b6-playback-misdates-distress.md). The console compared a spell of distress with the time of a
track's last point, so one between two points was never shown. It now compares it with the playhead. A CSV row has any distress until the next row,
with its true times.
