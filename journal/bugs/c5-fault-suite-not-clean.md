# Many cases of `harbor-watch faults` refuse more timely reports than they allow when it has only seven cores, and some show an object live twice

- State: open
- Kind: stalls
- Found by: the fault suite
- Test: none, since it takes real processes. `ShortfallsUnderLoadTest.aWorkerThatWasFrozenForThreeSecondsCatchesUp` passes since steps have a budget of work

Those two cases refused 8.9% and 3.8% on a full machine in 0.6.0, and none on 16 cores. The whole suite has not yet passed in one run.

On four cores of a very busy machine, `amid-moves` was void in 0.11.0, since its sender ran late: by 107 s at the usual load, and by 1.2 s at a tenth of it. The second run refused 11%, and its p99 was over 3 s.

In 0.13.0, on twelve cores beside another cluster, `torn-tail` passed with 0.02% unsaved, and `amid-moves` failed with 16%, and 6.6 s in its worst 10 s. On six busy cores they left 24 and 48%. That test models only the freeze in `amid-moves`.

A trace put all of that case's refusals in its first seven seconds, before any fault. Since [workers are relieved sooner](../passing-queues.md#brought-back), it passed its one run on a quiet machine with nothing unsaved.
[The whole suite](../passing-queues.md#the-runs-since) still fails on a busy one.

The losses that its void run of `overload-both` reported were [the checker's own](saved-never-published-in-overload.md).

`reboot-all --objects 3000` on three cores failed in three runs of eight, for an object that was live twice for 12 or 13 s. In the two that were read, both tracks dated from the moment of the kill, and the time with no node running was counted.
That was [the checker's fault](checker-counted-outage-as-a-double.md).

The last run of 0.13.0's default suite, three cases at a time on a machine with no other work, passed 24 and failed six, of which none was traced. `reboot-all` and `empty-disk-peer-down` had an object live twice for over 10 s.
`narrow-links` saved too little, and `amid-moves`, `lossy-links` and `two-of-five` refused 16, 7.5 and 7.5%. `clock-ahead` was cut off, and `clock-behind` did not run.

In 0.14.0, part of the suite was run, scaled down. `amid-moves`, `two-of-five`, `lossy-links`, `narrow-links` and `empty-disk-peer-down` then passed. Four cases still show an object live twice:

- `reboot-all` at the brief's size had one and three spells of 11 to 13 s. Each began within 3 s of the kill, and so includes up to 5 s of a frozen picture, which the checker still scores.
- `shard-lost-unseen` had ten. In the five that were listed, a track had had no report for 19 s or more, as a stopped shard's have not. Its streams agreed.
- `minute-without-majority` had up to two. Two were aircraft from before the kill. One was a named ship after it, for 17 s, whose older track lay 1 km off. That is not traced.
- `vouch-after-power-cut` had one of 11 s, of an aircraft, from second 14 of a run that was cut at 20. That is not traced.

Runs of `shard-lost-unseen` and `reboot-all` have since been [replayed](../doubles-of-0.14.0.md). Most of their doubles are [frozen tracks](frozen-tracks-count-as-doubles.md). The aircraft's double did not come back.

**The whole default suite of 0.14.0** then [ran once](../promises-of-0.14.0.md#the-fault-suite) at the brief's size, three cases at a time on six or seven cores each. It passed 15 of 38 cases. None lost a saved report or applied one twice.
Eight failed in void runs, and nine for refusing a new cluster's first seconds. The other six are `narrow-links`, `kill-all`, `reboot-all` and `amid-checkpoints`, with doubles; `amid-storm`, with 4.9% refused; and `starved`.
So `narrow-links`, `amid-moves` and `two-of-five` have passed only when scaled down. The suite has not been run with a whole machine for each case.
