# Export alerts lacks what was done since the period was loaded

- State: fixed
- Kind: reads
- Found by: using the console
- Test: `playback.test.ts`

The file was the list that the page had read for its menu. The export now reads the alerts anew, and says if some may be missing.
