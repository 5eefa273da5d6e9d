# A radio's alert waits for minutes if the radio has sent only its own fixes before

- State: fixed
- Kind: distress
- Found by: an independent test of the formats
- Test: `AisSignalsTest.anAlertIsNotHeldBehindARadiosOwnFixes`

NMEA was recognised only by AIS and DSC sentences, and past 2 KiB the format was looked for only at each doubling. Any NMEA sentence now tells the
format, and the lines are looked at after every read. Only the search for binary frames still waits for a doubling.
