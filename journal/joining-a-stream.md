# How a missing shard joins a stream

**The problem.** A stream may begin while one shard has no majority, so it has no place in that shard's log. Both streams guessed on the safe side when the shard returned, and so repeated things:
the update stream gave [a dead worker's last records](bugs/new-stream-repeats-dead-workers-last-record.md), and the stream of alerts gave [its whole list again](bugs/alert-stream-repeats-after-missing-shard.md).

Both now follow one rule: what the shard cut after the stream began belongs to it, and what it cut before does not. They share no code, because the update stream only has to find a place in a log, while the other also owes its client the shard's old alerts.

## Updates

A record that was cut just before the outage was either committed and perhaps shown, or waited out the outage. The log is the same in both cases.

| option | verdict |
| --- | --- |
| Show a commit only once a later record says that it was committed | Exact. It adds a beat and a round trip to every update, 55 ms between sites, for a fault that takes two failures. |
| The worker notes each commit in `/dev/shm` first | It helps only if that node is among those that return, and has not been rebooted. |
| Go by the time of the cut alone | Nothing is repeated. But with only the followers paused, a sender is told "saved" long after the stream began, and the stream [never lists it](bugs/new-stream-skips-records-in-flight.md). |
| **Ask the worker, and if it is dead go by the time of the cut** | Chosen. |

Our wrong guess was that the log must tell. The worker knows, and a new stream already asks every node for its newest commit. The answer now also names the last epoch whose worker ran in that process.
That epoch's later records are surely new, and are given. This holds only because [no follower commits before its leader](publishing-after-the-leader.md).

If the worker is dead, passing over its records is right in both cases. Its senders' requests died with it. One that sends again is told that its report is a repeat of a saved one. That is just what it would hear
if the worker had committed the record, and died a microsecond before answering. No client can tell those two apart, and in the second the record is from before the stream. Giving the record, on the other hand, can be seen to be wrong.

A leader could also be elected without the worker's knowledge, commit what it inherited, and die before its own first record. That uses a term and an index, so where the log skips more than one of each, the records are passed over too.
If that leader [only paused, and then leads on](bugs/paused-successor-repeats-records.md), the log skips nothing. So an epoch's first record says when its replica was elected, and what it inherited is passed over if that was before the stream began.

This removed the merging of several records into one, and the stream's reliance on how many records a worker has in flight.

## Alerts

An alert moves between shards with no new version. So of two old alerts in the returning shard's table, one was there all along and the client lacks it, and the other was listed and has just arrived.

| option | verdict |
| --- | --- |
| Leave out the versions that the cursor covers | It leaves out the first of those two as well, if a live shard published it. |
| A new version at each move | Whoever acts on each line would be paged for every handoff. |
| The listed ids in the cursor | There can be 50,000 on a shard. |
| **Count each alert's releases less its arrivals** | Chosen. Only alerts that are on the move, or that wait for the missing shard, have a count. |

**What failed,** in a model of four nodes where alerts move several times a second, and one or two shards return while the client changes node:

1. Taking every unchanged row for an arrival. A row is also put again when its track ends or merges. 111 of 120 runs gave a version twice. A record now lists such rows, in an optional section.
2. Giving a returning shard's new version from the list, when it lay after the place at which that shard joined: 4 of 300.
3. Forgetting where the first of two shards had joined. Its new version that had gone on to the second was never given: 2 of 300.
4. Giving such a version after its successor: 1 of 1,400.

After these, 800 runs pass, with no version twice and the newest of every alert.

**What is left.** If the stream's node did not follow the shard as it returned, the versions that it published before it joined come as one, the newest, as in a list.
A 0.10.0 worker does not list the rows that it puts again, so beside one a version can still come twice. A cursor with over 1,000 counts would not fit an address, and gets 410.

## Tracks that wait for a lost shard

An open stream [holds back](bugs/c2-dead-shard-holds-back-streams.md) the tracks that came from a lost shard, and a resumed one must know which. Their ids stopped fitting the cursor at 200.

| option | verdict |
| --- | --- |
| Read everything since the loss again | An hour's outage would take minutes at each resume. |
| Name each commit that adopted some | A reader that was behind can have hundreds. |
| **Name one stretch of each neighbour's log** | Chosen. About 30 bytes a neighbour, and a resume reads only those commits. |

The first 200 still go by id, since that needs no reading, and 0.10.0 can resume from it.
