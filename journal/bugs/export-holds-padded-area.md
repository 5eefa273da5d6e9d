# An export held the padded area that was loaded, and not the screen

- State: fixed
- Kind: reads
- Found by: an independent test of 0.9.0
- Test: `playback.test.ts` in the browser: "an export holds what is on the screen"

The file was cut from the recording, whose area and step depend on how the officer got there. An export now asks the cluster for just the screen's box. Its step follows from the number of
tracks in that box, and its tracks are sorted. The note "Saved 12 tracks" had also made the map smaller, and with that the next export. Notes now lie over the map.
