# When all disks stand still for over 4 s, reports that waited are saved and published late

- State: open
- Kind: stalls
- Found by: a review of the records
- Test: `ShortfallsUnderLoadTest.norDoesALongerStall`

This is what is left of [a stall as a node returned](readers-stall-as-a-node-returns.md), which was seen once.

A stall of under 4 s is now treated like [a slow handover](loaded-handover-is-late.md), and a worker with time to spare appends nothing behind it (`aLogThatStandsStillForSecondsSavesNothingLate`). That was not run on real processes.
A longer stall counts as an outage, so what waited is saved.
