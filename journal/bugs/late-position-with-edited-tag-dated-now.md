# A position of hours ago is dated now if its tag block has a stale checksum

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `AisSignalsTest.anOldReportKeepsItsTimeThoughItsTagBlockWasEdited`

Such a time was believed only within a minute of the last sound one. A live feed now believes one of the last day, and a late feed
any. Where it is left out, a message says so.
