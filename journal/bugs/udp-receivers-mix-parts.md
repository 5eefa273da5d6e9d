# Two AIS receivers on one UDP port have the parts of their messages mixed, and a MAYDAY can be lost

- State: fixed
- Kind: distress
- Found by: an independent test of the formats
- Test: `AisSignalsTest.twoReceiversOnOnePortKeepTheirPartsApart`

Flows share a decoder, and the key of a message's parts left out the sender. It now has it.
