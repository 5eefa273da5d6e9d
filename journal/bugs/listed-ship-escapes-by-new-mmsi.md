# A listed ship ends its own alert by changing its MMSI

- State: fixed
- Kind: rules
- Found by: an independent test of the watch's work
- Test: `EvidenceTest.aShipCannotEndItsAlertByAnotherIdentityButASupervisorCan`

A hold was dropped whenever its rule did not apply to the track's present identity or guessed kind. So an excepted MMSI, or one wild speed, also ended a zone's alert.

A raised hold now remembers who its tracks were (`Parties`), and only an exception for those or a supervisor's correction releases it. The alert notes the former identity.
The cost is that a tender which radar finds inside before its first fix keeps its alert until it leaves or is identified.
