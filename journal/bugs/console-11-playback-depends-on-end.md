# Ships that Live showed are missing from playback, depending on the period's end

- State: fixed
- Kind: reads
- Found by: an independent test of the console
- Test: `playback.test.ts`, "a ship is there until it was ended"

The history's side is in [playback-drops-ship-ended-later](playback-drops-ship-ended-later.md). The console kept a quiet ship only if it was still
live at the end of the period. It now draws each track for the times at which the history says that it was shown.
