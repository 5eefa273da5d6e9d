# ADS-B version 3's distress that is set off by hand raises no alarm

- State: fixed
- Kind: distress
- Found by: an independent test of the formats
- Test: `ModeSDecoderTest.anEmergencyStateIsReadByTheTranspondersVersion`

The table of states was version 2's, where 7 is reserved. A raw frame's 7 is now distress, and its 2 is a lost link once the transponder has stated
version 3. ASTERIX keeps the old table, since 7 means unknown in CAT062.
