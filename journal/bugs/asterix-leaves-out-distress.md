# Beyond 65,536 tracks, `asterix` may leave out one in distress

- State: fixed
- Kind: distress
- Found by: a reading of the feeds
- Test: `AsterixRelayTest.aCasualtyIsSentThoughEveryNumberIsInUse`

Numbers went to whichever tracks came first. Distress now comes first, and if no number is left it takes a resting one, or that of a calm track, which is ended before.
