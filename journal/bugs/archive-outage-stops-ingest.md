# On a disk that other files half filled, a long outage of the archive stopped ingest

- State: fixed
- Kind: stalls
- Found by: an independent test of the archive
- Test: `ArchiveTest.aDiskThatOtherFilesFillLosesOnlyWhatTheNodeKeptForTheArchive`

What waited for the archive could take three fifths of the whole disk, however little was free. It may now take at most four times what can still be written. That never cuts into `history_hours` and `history_gib`.
Dropping the shortfall itself would drop it again each minute, since space is freed only later.
