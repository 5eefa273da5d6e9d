# Exports and playback missed a ship that crossed the area between two reports

- State: fixed
- Kind: reads
- Found by: an independent test of 0.9.0
- Test: `PlaybackTest.aShipThatPassesThroughTheBoxBetweenTwoReportsIsFoundWhereverTheyAreStored`, and `playback.test.ts` in the browser

Both the console and `/v1/history` judged a track by its points alone. The export said "No track was here", and playback had no period to play.
See [the journal](../crossings-and-stalls.md).

For longer ways, see [a later fix](passages-miss-fast-craft.md).
