# When all disks stand still for seconds, reports that waited are saved and published late

- State: open
- Kind: stalls
- Found by: a review of the records
- Test: `ShortfallsUnderLoadTest.aLogThatStandsStillForSecondsSavesNothingLate`

This is what is left of [a stall as a node returned](readers-stall-as-a-node-returns.md), which was seen once. A worker takes a stall for no overload, and so saves what piled up at any age. No fix was tried.
