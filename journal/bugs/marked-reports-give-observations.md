# Extrapolated CAT010 reports, and buoys and shore stations in CoT, give observations

- State: fixed
- Kind: feeds
- Found by: an independent test of the clients
- Test: `SourceQualityTest.aFixedStationThatAGatewayRelaysIsNoCraft`, `aTargetThatItsSourceDoubtsIsCountedAndGivesNothing`

CAT010 was tested for only one of the two bits of CST, and CoT lacked the tables' test for fixed stations. Both are mended. The same find named AIS's
dead reckoning, which is kept on purpose, since dropping it would hide a ship that has lost GPS. The manual now says so.
