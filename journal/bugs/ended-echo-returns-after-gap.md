# An ended radar echo is back on the screen if the radar misses it for 20 s

- State: fixed
- Kind: picture
- Found by: an independent record of requests
- Test: `LastingCorrectionsTest.anEndedEchoStaysAwayThoughTheRadarMissesItForAWhile`, `LastingCorrectionsTest.anEndedEchoThatHasGoneHidesNoOtherBoat`

The suppressed track ended by its score, like any other, and the correction ended with it. `undo` then got 404.

Such a track now lies dormant for the rest of its 10 minutes (`Dormancy`). It takes no plots and bars no track, so a boat that passes or stops there stays on the screen.
A new, nameless track is merged into it only if, after seven plots, it lies on its course and moves as it did. An undo of a dormant track just ends it.

The first attempt decided as soon as the new track was proven. Its velocity was then too vague, and a fast boat that appeared at the place was hidden.
So a new boat at such a place is shown up to four scans later. One that first appears there and moves as the echo did cannot be told from it, and is hidden.
