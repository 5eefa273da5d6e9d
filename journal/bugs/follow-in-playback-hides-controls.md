# Follow in playback replaces the controls with "Loading…" every two seconds

- State: fixed
- Kind: console
- Found by: trying the console as officers would
- Test: `playback.test.ts`

Following moves the map, which loads the next stretch of water. The controls now stay meanwhile.
