# A restored cluster claimed the 30 s before its backup as whole, but lacked the late reports of that time

- State: fixed
- Kind: reads
- Found by: an independent test of backups
- Test: `PlaybackTest.afterASecondRestoreTheFirstBackupsTracksStayEndedAndBothOutagesAreListed`

With a feed that ran 20 s late, 180 saved reports were absent and in no gap. The gap began at the backup's time, which is a time of saving, but gaps are in the reports' own times.

Reads now begin each such gap 35 s earlier. Nothing stored changes, so clusters that are already restored say it too.
