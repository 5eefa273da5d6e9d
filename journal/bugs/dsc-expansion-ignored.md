# A boat without AIS is shown up to 2 km from where its DSC alert puts it

- State: fixed
- Kind: distress
- Found by: an independent test of the formats
- Test: `AisSignalsTest.anExpansionGivesTheExactPlace`

The `DSE` sentence, with the decimals of the minutes, was not read. The alert still goes out at once. If its row has not left the decoder when the
expansion comes, it is replaced, and otherwise an exact one follows it.
