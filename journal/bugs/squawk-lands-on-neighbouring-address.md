# One wrong bit gave an emergency squawk to another aircraft

- State: fixed
- Kind: distress
- Found by: an independent test of 0.9.0
- Test: `ModeSDecoderTest.aReplyThatContradictsAdsbNeedsASecond`, `ModeSDecoderTest.aReplyThatMayBeOfANeighbouringAddressNeedsASecond`

A Mode S reply has its address laid over its parity, so a flipped bit reads as another address. Such a reply now needs a second if ADS-B has said otherwise within 30 s, or if an aircraft one bit away has that emergency.
Asking every reply for a second was rejected: at the edge of cover, one may be all that comes.
