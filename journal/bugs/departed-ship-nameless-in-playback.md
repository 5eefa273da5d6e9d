# A ship that left over ten minutes ago opened in playback with no name

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `playback.test.ts`

The panel knew only the tracks that are drawn at the playhead. For any other it now asks for the track's record.
