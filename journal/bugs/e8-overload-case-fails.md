# On cores that other work shares, `harbor-watch faults overload` refuses up to 30% of the first coast's timely reports where it allows 1%

- State: open
- Kind: tests
- Found by: the release's fault suite
- Test: `ShortfallsUnderLoadTest.aSenderWithinItsShareLosesNothingThoughReceivingAFloodTakesMostOfTheCore`

The test was wrong. Its first coast of 60,000 objects sends 150,000 reports a second, to three nodes of one core that take 150,000 to 200,000. That is far
over an equal share, which is all that is promised. The case was written with `--objects 12000`, where it lost 0 and 0.28%.

It now has at most 12,000 objects, and keeps the bound of 1%. The full load is `overload-both`, which expects refusals, and fails if the first
coast is refused while it gets under 40% of what is saved. Each takes minutes, on cores of its own.

It stays open until the case has passed. Its first run since had `--flood 200000 --warm-up 15 --hold 6`, on four cores of a busy machine that also ran the checker and a build.
That run failed: 5% of the first coast's timely reports were refused, and over 1% of the saved took more than 3 s.
A second, at the defaults on twelve cores that other tests also used, refused 2.9%, and the first coast had 22% of what was saved in the flood.
`overload-both` failed there too, with a p99 of 10.8 s and [doubled ships](ships-doubled-in-deep-overload.md).

An independent test of the fixes checked the change of load. It judged the case less strict than before, with good reason, and noted that the capacity is an estimate.

The test is a model of the likely cause. Shares are of what the worker serves, and the CPU that receiving a flood takes is charged to nobody. In the seeded rig, a sender that needs a fifth of the core
loses nothing while the flood takes 55% of it, and 19% of its rows at 60%.

On six cores of its own, `harbor-watch faults overload` then passed with seeds 1, 2 and 3, and refused nothing of the first coast. The [gateway had changed](c4-json-swamps-event-loops.md), but 0.8.0 was not run there,
so the quiet cores may be the whole reason. The model still fails, and no run has confirmed its cause. `overload-both` [still fails](e3-accepted-reports-late-in-flood.md).

**The model now passes** (`ShortOfTimeTest.aSenderWithinItsShareLosesNothingThoughTheFloodSlowsTheWorker`). Its cause was the flood's [births](../one-queue-one-deadline.md#births), and not the shares.
The case itself was run once since, on four cores that its checker shared with the nodes. It failed, with 1.5% refused and a p99 of 20 s. The checker could send only a fifth of its flood there, and we guess that its readers were what lagged. It needs a run on more cores.

Two later runs had the same four shared cores, on a machine with a load of 80. Both failed. One, with [deadlines](../deadlines.md), refused 30% at a p99 of 23 s, and a node that seemed slow handed over two workers. The other, with the code of 0.10.0, refused 17% at 25 s.
Whether that difference is the build's or the machine's is not known.

One run on eight cores, whose host withheld some CPU, had `--warm-up 12 --hold 8`. It failed, with 6.9% refused, at a p99 of 1.4 s. The first coast had 39% of what was saved in the flood, so the nodes' cold cores had little more than twice its load to share.

A later run on six cores, shared with its checker, passed with nothing timely refused. The test is the model with less of the core left. Charging a flood's receiving to its sender has not been tried.
