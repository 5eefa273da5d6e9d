# On a busy machine, some cases of `harbor-watch faults` refuse more timely reports than they allow

- State: open
- Kind: stalls
- Found by: the fault suite
- Test: `ShortfallsUnderLoadTest.aWorkerThatWasFrozenForThreeSecondsCatchesUp`

Those two cases refused 8.9% and 3.8% on a full machine in 0.6.0, and none on 16 cores. The whole suite has not yet passed in one run.

On four cores of a very busy machine, `amid-moves` was void in 0.11.0, since its sender ran late: by 107 s at the usual load, and by 1.2 s at a tenth of it. The second run refused 11%, and its p99 was over 3 s.

In 0.13.0, on twelve cores beside another cluster, `torn-tail` passed with 0.02% unsaved, and `amid-moves` failed with 16%, and 6.6 s in its worst 10 s. On six busy cores they left 24 and 48%. The test models only the freeze in `amid-moves`.

A trace put all of that case's refusals in its first seven seconds, before any fault. Since [workers are relieved sooner](../passing-queues.md#brought-back), it passed its one run on a quiet machine with nothing unsaved.
[The whole suite](../passing-queues.md#the-runs-since) still fails on a busy one.

**A lead to a loss, not traced.** In that suite, `overload-both` was void, with a build and simulations on its cores. Besides eight elections and two doubles, its checker found 90 times that a saved report had reached no stream.
The two reports that were looked at had been sent in the run's first instant, and two streams had lost their place. The streams may have begun late, but that is a guess. The run was not repeated.
