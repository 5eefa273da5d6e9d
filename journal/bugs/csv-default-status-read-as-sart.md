# A table that spells out the default status in the standard's words puts every ship in distress

- State: fixed
- Kind: distress
- Found by: an independent test of the formats
- Test: `AisSignalsTest.theDefaultStatusInTheStandardsWordsIsNoBeacon`

Those words mention a SART under test, and "sart" was looked for first. The words for the default and for a test now come first.
