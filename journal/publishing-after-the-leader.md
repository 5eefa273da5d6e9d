# Publishing only what the leader has committed

**The problem.** A follower that committed as it stored could show a record of which its worker never learnt. A new stream then [repeated it](bugs/new-stream-repeats-followers-commits.md), which broke promise 2.

| option | verdict |
| --- | --- |
| A new stream passes over all that was cut before it began | Nothing is repeated, but [saved reports are never listed](bugs/new-stream-skips-records-in-flight.md). |
| Believe the worker only if every replica has answered too | A shard is down just when they cannot, so this is the row above. |
| Followers still commit early, but hold back the publishing | It needs the same message, and keeps two kinds of commit. |
| **Only the leader decides a commit** | Chosen. It is plain Raft, and about 70 lines fewer. |

**What it costs,** by count in `CalmLogTest`:

| | before | after |
| --- | --- | --- |
| Messages for a record, with three copies | 4 | 6 |
| With five | 9 | 12 |
| Until a far follower commits, with sites 30 ms apart | half a round trip and two writes | one and a half round trips and one write |
| Until the leader commits, and the sender has its answer | a round trip and two writes | a round trip and one write |

So a screen on a far follower's node gets a report about one round trip between sites later. When the shortcut came to five copies, it [gained 21 ms](cost-of-a-record.md) at the median.

An append still has the field for the shortcut, and always says "none", so a follower of 0.14.0 waits for a newer leader too. A newer follower of a 0.14.0 leader learns of a commit from the next append or heartbeat.
