# A backlog put masked echoes into playback

- State: fixed
- Kind: reads
- Found by: a review of the code
- Test: `MaskTest.aBacklogGivesAMaskedTrackNoHistory`

Late reports that prove a track publish its trail, whether or not it is shown. That did not ask about masks, so a radar's backlog gave its turbines and cars a history. A masked track now publishes no trail.
