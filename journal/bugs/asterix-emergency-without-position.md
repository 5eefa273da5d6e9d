# An ASTERIX record's emergency is dropped with its missing or extrapolated position

- State: fixed
- Kind: distress
- Found by: a review of the code
- Test: `SourceQualityTest.anExtrapolatedTrackStillSignalsDistress`

It is the mistake of [distress-without-new-position](distress-without-new-position.md). A record with an address now passes its emergency on at the
last position.
