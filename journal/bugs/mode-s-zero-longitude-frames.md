# Frames of zeros from some transponders make a phantom aircraft

- State: fixed
- Kind: feeds
- Found by: an independent test of the formats
- Test: `ModeSDecoderTest.framesOfZerosMakeNoPhantom`

Such frames have good parity, and bear each other out. Type 15 with no altitude, no longitude and the low twelve bits of its latitude clear is now
skipped.
