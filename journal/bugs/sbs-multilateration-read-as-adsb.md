# Multilateration in BaseStation MSG lines is read as ADS-B, which doubles the aircraft

- State: fixed
- Kind: feeds
- Found by: an independent test of the formats
- Test: `SourceQualityTest.aCountOfReceiversMarksMultilateration`

Every MSG line got ADS-B's error of 30 m. A count of receivers in field 19 now marks multilateration, whose error is then field 20.
