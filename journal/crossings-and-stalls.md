# Playback of what lay between reports, and of outages

## A ship between two reports

**The problem.** At zoom 16 the screen is about 800 m wide, and a ferry that reports every two minutes crosses it unseen. The export said that no track had been there.
The console's own filter was the reported cause, but `/v1/history` had the same fault: the console only hid that by asking for 3 km more on each side.

| option | verdict |
| --- | --- |
| Clip in the console | It mends one client, and works on points that were thinned by the step, so a long period would cut corners. |
| Stretch `shown` and `points` over the crossing | `shown` is documented as "with its last position in the box", and a test holds it to a record of the screens. |
| Each shard clips its own chunks | A box on a cell's edge has the two ends on two shards, and neither sees the way. |
| **Shards give the ends of each run of points outside the box, and the join clips between runs** | Chosen. It is one rule for minutes, shards and restored data, and adds a field, `crossings`. |

A shard breaks a run where its own way touches the box, so the join needs only neighbouring runs. The end of a way can lie three minutes after the span, so those minutes are read too, but only for
tracks that still lack a later point. The test compares 200 random boxes and spans with a calculation in steps of 10 ms, on both sides of the antimeridian.

**What went wrong.** The first version compared each run with the one before it in order of their starts. At a handoff two shards have runs that start in the same millisecond, and the test lost a ship. It now
takes the run that ends last. Reading three more minutes for every silent track also gave `after` points from beyond any gap that is joined, which an older test caught.

## An outage

**The problem.** Playback drew 1,702 solid tracks for 1,510 objects. A phase is dated by its report, which is right to within the usual delay. After an outage, reports up to 30 s old begin new tracks,
while the old ones end at the time of the commit.

History had no record of outages under a minute. A shard now notes each gap of over 5 s between its commits as a *stall*, and a phase that is dated inside one of its own stalls begins at the end.

| where to move the dates | verdict |
| --- | --- |
| As a minute is written | It needs the last stall in summaries, and a replay must still give what earlier releases stored. |
| In the console | It does not know which shard stalled, so it would hide new tracks in water that was being updated. |
| **As a shard reads its chunks, for playback or for a backup** | Chosen. Stored minutes do not change, and a backup needs no shard numbers. |

Stalls travel with the gaps, so checkpoints, manifests and restores carry them with one more list. The newest 500 are kept. A restored cluster does not know whose they were, so it tells of each in any area.

**Measured** on three nodes under 1,500 simulated objects, with two killed and the picture frozen for 43 s. Playback has 1,487 tracks at every moment of the outage, and at most 1,496 in the minute after it,
sampled every 5 s. In the New York sample, the export at zoom 16 now has the ferry OPPORTUNITY with both ends of its way.
