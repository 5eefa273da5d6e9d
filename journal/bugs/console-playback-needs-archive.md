# While the archive was down, the console could not play back even the last five minutes

- State: fixed
- Kind: console
- Found by: an independent test of the archive
- Test: `playback.test.ts`

It learned what is kept by asking about time 0, which needs the archive. It now asks about the start of its own period.
