# One start with a slow clock emptied playback for good, as far back as the clock was wrong

- State: fixed
- Kind: reads
- Found by: an independent test of the archive
- Test: `TimeJumpTest.theLeapOfAWrongClockHidesNoTimeThatWasRun`

The correction was noted as a stall, and playback dates all within a stall by its end. A fast clock's leap hid the time to come in the same way.

A stall now leaves out the time that the shard has run, and ends where time comes into it. Stalls that 0.12.0 noted are mended as a checkpoint is loaded. A reader of an archive disregards one that has minutes recorded within it.
