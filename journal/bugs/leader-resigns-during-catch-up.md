# With one node dead and another catching up over a slow link, the leader resigns again and again

- State: fixed
- Kind: stalls
- Found by: an independent test of the fix for leader-that-cannot-append
- Test: `CalmLogTest.aLeaderThatNoOtherCouldReplaceStaysWhileItsEntriesAreHeldUp`

That fix caused this, and no release had it. At 8 Mbit/s there were 73 resignations, and the outage took 93 s in place of 25. A node's logs share a link, so one of them could stand still for over 2.5 s, and its leader then resigned although nobody else could be elected.

A leader now resigns for that reason only if a majority answers without it. For the same cause, a newcomer that answers but gets no entry is given a minute.

Two runs at 8 Mbit/s then had no resignation, and took 49 and 27 s, where 0.6.0 took 27. The slower one [sent its 22 MB twice](catch-up-sends-entries-twice.md).
