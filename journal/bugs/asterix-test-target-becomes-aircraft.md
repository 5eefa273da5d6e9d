# A system track of a test target or a field monitor is shown as an aircraft

- State: fixed
- Kind: feeds
- Found by: an independent test of the formats
- Test: `SourceQualityTest.aTargetThatItsSourceDoubtsIsCountedAndGivesNothing`

The report type in I062/340 was not read. Its SIM, RAB and TST now skip the record.
