# A shard whose log was rewound, and a step that fails

**The problem.** `vouch` on old disks, or a wipe of every copy, takes committed records from one shard while its neighbours remember
them. In 0.4.0, with shard 0 put back by 35 s on three real nodes, every node stopped with "should be number 21", and again on each
restart. Transfer numbers, commit sequences, track ids, versions and cell ownership had all gone back.

| option | why not |
| --- | --- |
| The vote gate tells the shard that it was rewound | It does not always know. Old copies of all disks, after a reboot, look sound. And most uses of `vouch` lose nothing. |
| Neighbours detect it, and the shard repairs itself then | The evidence comes after the shard has reused ids and numbers. If all shards went back, there is none. |
| Readers void a dependency that no barrier reaches | Dependencies only rise, so the stale one would hide new handoffs until the shard had passed it. |
| Drop all tracks after a rewind | Needs certainty, or an ordinary outage would cost every track its id. |
| **Treat every outage as a possible rewind, with steps that are harmless if it was none** | chosen |

A rewind always shows as a gap in log time. After a gap of 3 s, the sequence skips one for each millisecond, which no worker sustains. Track
ids, versions and transfer numbers follow from it. A reader whose cursor was in the lost stretch meets a record that does not follow, and gets 410.
A delivery names the unconfirmed transfer before it, so neither end waits for a number that the other has forgotten.

Ownership has no counter to skip. Every new worker collects all maps, and corrects its own only after two equal rounds with no cell
on its way. It is not tied to the gap, since the worker that saw the gap may die first.

**What the simulation found.** The first version admitted reports while that check ran. A report resent to a disputed cell was applied by
both claimants, in about a third of the seeds. After an outage a worker now waits for the check, for 2 s at most. We also blamed the check for a slow
200-node simulation, wrongly: that took as long without it. Its pauses grow with the number of shards all the same.

A neighbour's answer first left out the tracks that were on their way to the asker, since the asker might have taken them already. In one seed of 60
a track came home just as the rewound shard resumed, and that shard published its old copy first. The question now names the last transfer taken.

**On real processes**, 400 aircraft crossed cells while shard 0 was put back on three nodes and vouched for, or wiped on three nodes of four.
In the 20 s after recovery no request failed, each saved report was applied once, 400 tracks were live, and no version or id had been
seen twice. The stream got one 410.

A shard that has a sign of loss now [waits for all the others](bugs/a1-applied-twice-after-rewind.md), and [renumbers its tracks](bugs/a2-rewind-repeats-transfers.md).

**The price.** Track ids have 14 hex digits, since a new log cannot tell itself from a wiped one. After an outage of 3 s every track is
published once more, with a version that is higher by thousands.

## A step that fails

Senders resend, so an input that makes the tracker throw would stop each successor in turn. The worker now drops what the step computed, and
bisects its input on trackers restored from committed state. That takes up to 16 restores, so it is done once for each failure, and what still fails
is cut off as overload. A sensor's second offence bars it for a minute. Asking the tracker to name the report would be quicker, but
would miss a failure that comes a phase later than its cause.
