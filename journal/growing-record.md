# A record that can grow, and a level to roll on

## The problem

A track's row had 32 bytes of memo in four layouts. A casualty gave up its covariance to keep its alarm, and a merged track kept its birth to the second and its gap to 4 m.
Whatever did not fit was forgotten at a takeover. The picture and the API read bits of that memo. A shard had no other state, so an alert had nowhere to live.
Each release changed a link's version and the data folder's format, and so needed a full stop. And `Stepper` took any exception for a fault of the tracker:
given a later release's rows, it would have ended the tracks, or confirmed and dropped the transfer.

## The memo

| option | judgement |
| --- | --- |
| More fixed words | Every table of rows pays, history's too, and it is full again at the next need. |
| A `byte[]` for each memo | Simplest. A table of 500,000 tracks would replace 28 MB of small objects every 6 s, which young collections copy. Reckoned, not built. |
| One array for all memos, and shared arrays for notes | Chosen. A memo is overwritten in place. Notes seldom change, so references cost nothing there. |

The four words that were the memo are now columns: the survivor, the removed id, the identity that is sent, and marks. So a row keeps its 88 bytes, which history
has on disk. Readers of commits no longer unpack memos at all. The memo's first 32 bytes have no tag, which saves two bytes on each.

Notes are compared with the last ones whenever a memo is written. An id that the tracker has not written notes for, after an adoption or when an heir takes an id,
gets them even if they are empty, since the table may hold others. A newborn id does not.

**Cost.** One worker and one standby in a thread, with no log or history: 20,000 ships that report each second, a quarter with identities, 3,600 records after a minute's
warm-up, on two shared cores. Four runs of each build in turn, the commit before this change against the change alone.

| | before | after |
| --- | --- | --- |
| bytes a record | 25,727 | 25,942 (+0.8%) |
| bytes in a record with nothing in it | 52 | 53 |
| checkpoint | 15.69 MB | 15.71 MB |
| worker, µs a record | 2,045, 1,970, 1,943, 2,200 | 1,845, 2,087, 1,966, 2,368 |
| standby, µs a record | 95, 94, 93, 105 | 97, 101, 96, 107 |

The worker's means differ by 1%, well within the runs' spread. The standby is 4% slower in all four pairs. That run has no handoffs and no rows in tables.

## Tables

Rows are keyed by a table and two numbers, with an opaque payload. They ride in the transfer that carries their anchor, so no second protocol is needed.

- Rows of a moving cell go in the cell's own transfer. Sent ahead of it, they would reach a shard that does not own the cell yet, and be sent back. Sent after it, the new owner
  could make the same row meanwhile. Only what exceeds 1 MB follows after.
- A row in another shard's cell is sent there by the shard's own map, whose pointers never circle. That also mends a shard whose map was corrected after a vouch, and gives a way to post a row.
- If a key is taken, the resident stays and the keeper sees the newcomer. After a rewind the newcomer is the older one.
- A rewound shard that gives up a track drops its rows, since they went with it in the lost records. A row that a lost record sent away by itself can then be on two shards. Its keeper must merge those.
- A keeper that threw would first have had every track ended, and then stopped each replica in turn. Now the rows at fault are sieved out as tracks are, and withheld, not deleted.

The simulation's keeper counts each row's changes, and moves rows between all kinds of anchor. Three planted bugs show that a row which is lost, put back or left behind is found.

## The level

It is a row in one of the controller's tables, with a row for what each node last ran. A new field of the state would have needed a new format for the state, its entries and its copies.

The first plan gave every message a version, and put the writer's level in each frame. Neither is needed. A later release must write level 1 until it is finalized, and can tell its own new
forms apart as it likes. What 0.10.0 must bear is only what comes before the level is known, or outlasts going back: the greeting, heartbeats, the state file and optional sections.

- Finalizing checks twice. The controller knows what dead nodes last ran. Heartbeats show a node that has gone back a moment ago.
- A node that goes back in that very moment stops when it learns of the level. That costs a restart.
- A peer's greeting never stops a node, and never raises its level. It only refuses the link.
- A level counts on a node only once its state file has it. A shard's log carries it in each record, and a node tells a rewound controller again.

`UpgradeTest` runs whole nodes, of which some claim one more level.

No second release exists yet, so one was made up: this build with one more level, an optional section in every ledger, a needed one at level 2, and more bytes at the end of its greeting,
heartbeat and state file. Three processes on four cores were founded by 0.9.0, loaded, killed and started on 0.10.0. Under `check` with 600 objects for 170 s they were then rolled forward, back and
forward again, twice by a kill, and finalized. No promise was broken, and the old release then refused a node's folder. The p99 was 247 ms over the run, and about 5 s for a stream that
was tied to one restarting node. Stopping nodes do not yet shed their clients.

## Old data

The plan was to rewrite a node's files once, at its first start. It was dropped before it was built:

- A large record lies in several entries of the log, and a replica may hold only the first. That cannot be converted, and the rest may come from a peer that has converted its own.
- Abandoned folders and backups are read with no node, so the readers would stay.
- History must replay an old record by that release's rules, or it would change trails that clients have read. That is behaviour, and no rewrite of bytes removes it.

So old bytes are converted as they are read, by a few classes, and the codecs know one version. This saved no lines. What remains elsewhere is mostly not a format, but the handling of
facts that old releases did not keep: fingerprints of ids, phases, sizes of segments, times of restores.

Two wrong guesses. A converter that remembered each track's last memo would have been wrong after a checkpoint amid old records, so a converted change without a memo is marked as
keeping its columns. And the bit that meant "once live" before 0.5.0 cannot become today's flag for it: history tells those releases' rows by the flag's absence. A test caught that.
