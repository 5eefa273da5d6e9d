# Playback missed a short emergency, and gave others up to a minute early

- State: fixed
- Kind: distress
- Found by: a review of the known limits
- Test: `PlaybackTest.everyMomentIsAsItWasShownWhateverTheSpanTheBoxAndTheStep`, `PlaybackTest.anEmergencyWithinOneBatchOfUpdatesHasItsTrueTimes`

A minute kept only its last update's condition. It now keeps each change, and so knows [when each track was shown](playback-drops-ship-ended-later.md) in distress.
The pass that skims ordinary updates had to learn that a change of emergency or status is not ordinary.
