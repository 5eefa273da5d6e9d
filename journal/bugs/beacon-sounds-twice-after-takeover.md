# A beacon on a shard's edge raises a second alert after a change of worker

- State: fixed
- Kind: distress
- Found by: an independent test of distress under faults
- Test: `BeaconTakeoverTest`

A new worker has no ghosts until its neighbours renew them. A ship that only a transponder reports is reviewed, and so renewed, every 8 to 30 s. So long after a takeover, or after the worker was handed back, a beacon's fix that fell across the edge started a second track with an alert of its own. The two were merged within a second, but both had sounded.
A new worker also did not know which alerts with no track the other shards were seeking a craft for.

A casualty near an edge is now reviewed every second. And `Search.holdBack` keeps a new alert unpublished for up to 2 s while a neighbour has a casualty with that identity at that place, or for [up to 1.2 s](new-worker-holds-back-distress.md) if the worker has just taken over, but then never beyond 2 s after its report.

| beacons with two alerts, around a kill | simulation | three real nodes |
| --- | --- | --- |
| before | 18 of 900 | 12 of 90, all on an edge |
| holding back alone | 14 of 1,800 | |
| with the reviews too | 1 of 1,800 | 0 of 90 |

The one that is left needs no fault: a call with no position and the craft's first fix reached two shards within a tenth of a second. Their alerts were merged 120 ms later.
