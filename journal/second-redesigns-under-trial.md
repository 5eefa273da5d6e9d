# The second redesigns under trial

**The question.** Heirs, the faster JSON, checkpoints that hold commits and the fixed heap came late in 0.14.0. Do they lose data or give wrong answers, above all beside 0.13.0?
Everything here ran on three cores, and once unless it says otherwise.

| trial | result |
| --- | --- |
| 402,000 odd and damaged lines of JSON, read by 0.13.0 and by this release | No line that 0.13.0 took is refused, or read otherwise, but for the spelling of identities. Of two values for one key, only the last is now held to its range. Some refusals name another fault. |
| Five copies, founded on 0.13.0 with spare shards, under `check` with 1,200 objects: upgrade, two kills of two nodes while mixed, the way back, upgrade, `finalize`, another kill | No promise was broken, none of 1.28 million reports was refused for overload, and p99 was 236 ms. The load was too light for the spares to get cells. A second run, with `Harbor-Waited` and the term on tokens, broke none either, at 287 ms. |
| Three nodes with 5,000 objects, upgraded one by one, and killed singly and all at once at both levels | 708 trails with 43,446 points were the same under four placements of the workers. |
| 300 new seeds of the Raft and cluster simulations | No promise was broken. |
| Three new seeds of the simulation with 800 objects | It failed on a refusal; see below. |
| A node that takes itself to have 12.5 GiB and four cores, with 8,000 objects | It held 7.9 GiB at most. No real limit on memory was set. |

Reading found three faults, which are fixed. [A put of zones](bugs/former-shapes-fill-room-of-zones.md) that had waited for room could undo a newer change.
And the launcher saw no limit on a slice or in a version 1 control group, nor other nodes at its own address, so a node would have taken a fixed heap that it did not have (`HeapSizeTest`).
The [term on tokens](bugs/held-heartbeats-outlast-a-revocation.md) overlooked the founding token, whose revocation is in a table of its own (`ContactTest`).

## Not settled

**The audit on five mixed nodes was not finished.** Its clients, two feeds and five nodes were too much for three cores. A first run was stopped after three faults. In the second, a restart took over 180 s, which ended it.
The spares had been given cells by then. Its record kept promises 1, 2 and 5, and broke these:

- 6% of reports took over 3 s, 13 objects were shown twice for 10 s, and one zone's alert was 10 s late.
- Two calls each raised a second alert when they were repeated after two minutes. Their shard was publishing almost nothing then.
- The judge also named 14 false alerts, 34 false alarms and 36 actions on alerts. The false ones that it printed are of drills, probably ones that were cut short unrecorded. The actions were not traced.

Workers on nodes that had been started amid the shortage published a tenth of what older processes did. The likely cause is that their code was never compiled, and one such node of 0.13.0 did badly too.
That was not shown. The same run was then repeated on eight cores, on ba7e2351:

```sh
PYTHONPATH=testing python3 -m audit local /tmp/record --nodes 5 --storm 0 --seed 71 --set shards_per_node=1 --set spare_shards_per_node=1 \
    --upgrade-from OLD/harbor-watch --faults half-upgrade kill move-cells upgrade kill go-back half-upgrade empty-disk upgrade finalize kill kill-all backup
```

It ran to its end, with 516,000 reports and a p99 of 1.3 s, and kept 20 of the 21 promises that the audit lists, the five among them. No alert was doubled, and no action was lost.
One sensor was called silent early. Its alert dates the silence from 3 s before a kill, which fits [a bug](bugs/sensor-called-silent-early.md) that was fixed after that commit.
So the breaches above came with the shortage. A doubled call of distress is wrong then too, and stays a [lead](leads.md).

**A successor with time to spare refuses reports.** `keepsEveryPromiseWhenStandbysGoBySummaries` fails with `-Dseed=731000 -Dseeds=300`. A new worker had 2,500 rows waiting, which is over `Turn.FEW_ROWS`, and refused some that were 3.4 s old.
They could no longer have been published in time, and the refusal was explicit. But that simulation allows none, and nobody gained by it.

**A shard with no cells still rests** for 725 ms (`Worker.SPARE_TICK_MS`), though readers no longer allow for that and so rouse it. No stale view came of it.
