# In Playback, a fast ship's stated position can be a mile behind her symbol

- State: open
- Kind: console
- Found by: an independent test of the console
- Test: `playback.test.ts`

A ship was opened 83 s after her last report. *Position* and *Go to* were 1 NM astern of her symbol. The symbol moves toward her next point, while `Recording.moversAt` gives the panel her last one.
The age is also that of the thinned trail's point: "11 s old" for a ship that was heard every 2 s.
