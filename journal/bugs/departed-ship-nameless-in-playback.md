# A ship that left over ten minutes ago opens in playback with no name

- State: open
- Kind: console
- Found by: an independent test of the console
- Test: none yet

From reading: in playback the panel knows only the tracks that are drawn at the playhead. Not yet attempted.
