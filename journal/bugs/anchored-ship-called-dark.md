# Radar noise has ships at anchor called `dark` after 180 s, not 600

- State: fixed
- Kind: rules
- Found by: an independent test of the watch's work
- Test: `EvidenceTest.aSilentShipIsCalledDarkByHowFarItGoesNotByOneSpeed`

One update's speed chose the limit. After two minutes of silence the ship's way is now measured, and it is under way once it has clearly moved, at over 1.5 m/s on average.
