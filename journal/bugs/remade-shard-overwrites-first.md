# A shard that was made again after a vouch deleted the only copy of the first

- State: fixed
- Kind: data
- Found by: an independent test of disks and clocks
- Test: `ReturningDiskTest.aLogThatIsMadeAgainAfterAVouchOverwritesNothingOfTheFirst`, `RewindSimulationTest.twoHistoriesAreNeverTakenForOne`

The controller's era reached a new log only through the progress mark. After a power cut at that moment, the log began at term 1 again, and the returning node saw nothing to keep.

The default is now the safe one: a log that begins empty [draws its first era](once-fast-clock-splices-histories.md). That also covers a log that was wiped everywhere.
It begins at term 1 only if the process saw it made by a controller that is still in its first era, so that a new cluster's epochs stay short.

An era in the placement would have needed a new format, and would not have covered the wipe.
