# A DSC alert before a log's first date is put on the wrong day

- State: fixed
- Kind: distress
- Found by: an independent test of the formats
- Test: `AisSignalsTest.anAlertBeforeALogsFirstDateWaitsForIt`

A call ended the wait for a date, where positions went on waiting. Calls now wait in the same queue, in their order.
