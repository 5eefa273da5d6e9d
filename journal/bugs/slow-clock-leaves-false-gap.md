# After a start with a slow clock, the archive claimed for good to lack observations that it had

- State: fixed
- Kind: reads
- Found by: an independent test of the archive
- Test: `ArchiveTest.aSlowClockHidesNothingAndLeavesNoGap`

The catalog's `through` followed the clock back, and after the correction all in between passed for dropped. It is now carried along with the leap. Never lowering it would hide true gaps after a fast clock.
Reads also go to the archive for what lies ahead of the clock, and workers take what is recorded out of the gaps that 0.12.0 noted.
