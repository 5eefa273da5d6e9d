# Over a slow link, a replica's catching up can take twice as long as it should

- State: open
- Kind: stalls
- Found by: an independent test of the fix for leader-resigns-during-catch-up
- Test: none yet, since the cause is not known

**How it shows.** One node of three is dead, and another catches up on 22 MB of log over a slow link. At 5 Mbit/s the outage took 76 s and 46 MB were sent, where 0.6.0 took 39 s and 23 MB (one run each).
At 8 Mbit/s one run took 49 s with 45 MB and another 27 s with 23 MB, as 0.6.0 did in two. Nothing is lost, and no leader resigns over stalled entries.

**The cause** is not traced, and we do not know whether 0.6.0 can do the same. One guess: a second's silence, or a change of leader, makes `Replication` probe, and send again what is still queued on the link.
