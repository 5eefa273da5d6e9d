# No incident could be exported for a time at which 50,000 alerts were open anywhere

- State: fixed
- Kind: reads
- Found by: an independent test of the limits
- Test: `IncidentBundleTest.farAlertsDoNotCountTowardTheLimit`

The limit came before the filter. It now comes after it, on the shards and in the archive.
