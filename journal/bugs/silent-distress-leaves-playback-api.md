# Playback lacked a ship in distress that had been silent for over 10 minutes

- State: fixed
- Kind: distress
- Found by: an independent test of the running cluster
- Test: `PlaybackTest.everyMomentIsAsItWasShownWhateverTheSpanTheBoxAndTheStep`

Screens keep such a ship for 30 minutes, but playback looked back only 10. It now looks back 32, in the blocks that are marked as having an emergency.
If it finds such a ship, it asks all shards again, since another may have seen the emergency end.
