# A distant radar's 7700 is never shown on an aircraft that also sends ADS-B

- State: fixed
- Kind: distress
- Found by: an independent test of the formats
- Test: `AlarmLifeTest.aRoughRadarsSquawkGoesOnTheFlightThatItFits`

The plot was too coarse to move the track, so it was only listed. See [saved-distress-never-shown](saved-distress-never-shown.md), which has the same cause.
