# A checkpoint could count one minute of history more than it held, and be unreadable with a sound checksum

- State: fixed
- Kind: data
- Found by: reading the code, in an independent test of the replicas
- Test: `OpenMinutesTest.aCheckpointIsReadableThoughMinutesAreRemovedAsItIsWritten`

`OpenMinutes.write` counted its minutes and then walked them, while the replica's thread may remove the oldest without the lock. It now writes one copy of the list.
The window is nanoseconds, so it was shown only with a thread that removes minutes all the time.
