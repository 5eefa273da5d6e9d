# After an outage, playback said that a craft was shown in a box before any screen had it there

- State: fixed
- Kind: reads
- Found by: the audit
- Test: `PlaybackTest.aShipThatCrossesABoxesEdgeInAStallDoesSoOnTheScreensAsThatEnds`

`Presence` dated an entry into the box, and an exit, by its report. One that lies in a stall is now dated by the end of that, as phases were.
Restored history has [a bug of its own](restored-playback-dates-entries-early.md).
