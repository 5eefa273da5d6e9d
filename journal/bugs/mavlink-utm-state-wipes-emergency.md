# A drone's Remote ID emergency is wiped by its next UTM message

- State: fixed
- Kind: distress
- Found by: an independent test of the formats
- Test: `MavlinkTest.noCalmWordFromAnotherSourceHidesAnEmergency`

Two messages wrote one flag. See [mavlink-camera-hides-emergency](mavlink-camera-hides-emergency.md).
