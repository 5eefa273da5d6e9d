# On nodes with no spare CPU, a read of the past could wait with neither an answer nor a refusal

- State: fixed
- Kind: overload
- Found by: a review of the records
- Test: `HistoryTest.aReadThatNoThreadHasTimeForIsRefused`, `SpareTimeTest.aReadIsBegunSoonOrRefused`

This is what was left of [starving reads](history-starves-on-busy-cores.md): only one was complete in the minute of a restart.

The queues were bounded by their length, and not by their wait. A question that a replica had not answered in 10 s was put to the next, and yet stayed queued at the first, so later reads waited behind answers that nobody wanted.
The making of a reply had no limit at all.

Work that has not begun within 10 s is now refused, and never done. A client gets 503 if no replica had time, and 429 if its own node had none for the reply. A read that has begun is not cut short.

Two clusters ran side by side, each on one core beside a busy loop, with 1,500 objects and 48 readers of playback and observations for 70 s. Before the fix 7 reads were answered, none of them begun after second 30, and 94 got 503.
With it 101 were answered, and 22 got 503. The slowest reply still took 51 s, since a read asks up to three replicas, and may do so more than once.
