# One budget for each link

**The problem.** `harbor-watch faults narrow-links --objects 3000` gives each link 77% of its need, 1 to 5 Mbit/s. The picture froze for 23 s, the worst 10 s had a p99 of 30 s, and there were 8 elections.
In the simulation, links with a quarter of the need made reports 10 s late. [The logs' windows](narrow-links.md) backed off, but nothing else did.

## The causes

We first blamed readers' fetches and forwarded reports, which the counters showed. **That was the wrong guess:** a budget for them alone left the real run as it was. They were the effect. There were three causes.

| cause | how we knew |
| --- | --- |
| **TCP stalled behind the shaper.** Linux went on sending bursts of 64 kB, and a queue of 32 kB drops each whole. The sender then gets one packet through for each timeout, 6 kB/s, while the link is idle. | `ss -ti` showed 100 kB unsent, nothing in flight and a pacing rate of 75 Gbit/s, while `tc -s` showed drops from an empty queue. |
| **Ghosts do not fall with the load.** They are a quarter of the need, and grow when tracks starve. At a quarter of the need they took 70% of the link, in the logs' own queue. | Bytes by kind of message, in the simulation. |
| **The first link to fill had its peer called slow,** after 1.1 s. Its workers left, each new worker was sent megabytes of ids, and the links that had been sized for the old placement were wrong for the new. | Every failed run began with `slow`. |

The stall needs a shaper on the sending machine, which sees bursts and not packets. A router would cut them up. The fault case was left as it is, and the nodes cope with it.

## The design

**`LinkBudget`.** A mark follows the bytes, at most every 75 ms on a wide link, and the peer answers it. That gives one window for each peer, of the path's round trip and 150 ms. The logs never wait for it, and count twice.
What they leave is for the rest. Ghosts may always have half as much under way as the logs, and forwarded reports, replies and other bulk a quarter each. Heartbeats, votes and small requests are outside it, and distress goes with the logs.

- What does not fit waits before the socket. A large frame goes in pieces, and a reply whose asker has given up is never begun.
- Once something has waited for 400 ms on a narrow link, ghosts are dropped and reports are refused at their gateway (`Shedding`). Only their ids cross, since a repeat must not be refused.
- A link counts as narrow after two late rounds, since a pause makes one.
- A mark is a request that 0.13.0 answers too, so the budget works towards it, but with whole frames.

**Against the stall,** a connection whose path has lengthened is made anew in good time (`PathChange`), and one that crawls all the same is closed by its reader (`Crawl`). A new connection starts with small bursts.

**Against false blame,** a follower whose link has only just become tight is excused for 5 s, and none is blamed while most links are tight. So the workers of a node whose links alone are narrow leave after about 5 s, not 2.

## The runs

Three nodes, 20 ms apart, with 3,000 objects, on three or four shared cores of a busy machine. Each row is one run, and they are all the runs. *Short* ones have 14 to 24 s of shortage, not 30, and 8 s of warming up.
The p99 is of the worst 10 s, for the worst reader.

| build | share of the need | saved, % | p99, s | elections | verdict |
| --- | --- | --- | --- | --- | --- |
| Before | 77% | 96, late | 30.2 | 8 | failed |
| The budget alone | 77%; 77%, short | 70; not noted | 29.4; 7.4 | 12; not noted | failed; failed |
| With `PathChange` | 77%, short; again | 89; 95 | 3.6; 1.8 | 2; 0 | failed; passed |
| And no blame while most links are tight | 77% | 99.6 | 1.5 | 0 | passed |
| The same | 40%; 40%, short | 40; 33 | 9.0; 11.3 | 5; several | failed; failed |
| A crawl found from the reader's own timing, in place of `PathChange` | 77%; 55%; 40%, short | 88; 46; 39 | 17.7; 21.9; 12.4 | 3; 4; several | all failed |
| `Crawl`, without `PathChange` | 40%, short; 77%; 40% | 48; 60; 19 | 6.1; 19.6; 28.9 | 0; 7; 2 | passed; failed; failed |
| **All of the above, with the excuse of 5 s** | 77% | 100.0 | 1.1 | 0 | passed |
| The same | 77% | not noted | 1.9 | 0 | passed |
| The same | 55% | 75.5 | not known | at least 2 | cut off before its verdict, but would have failed |
| The same | 40% | 29.8 | 2.5 | 0 | failed: 34% is asked |

More than 77% is saved because records become fewer and larger, and summaries are left out. `lossy-links` passed twice with a p99 of 0.14 s at most, and `upgrade` from 0.13.0 and back once.
In the simulation, a quarter of the need saves 25 to 30% at a p99 of 1.7 to 2.6 s, on seeds 1 to 5.

## What failed

- **A share that follows the logs' bytes without limit.** When records grew, ghosts grew with them, and the simulation's queue reached 2 s. The share now ends at half the window.
- **Finding a crawl from the gaps between reads.** Many crawls are wholly silent for over a second. The sender now says on the heartbeats' connection that bytes are overdue.
- **`Crawl` alone.** It takes 0.7 s, and a verdict of slow 1.1 s, so the cure often came too late.
- **One queue of marks for all kinds.** A stuck bulk connection then held up ghosts and reports for 9 s. Now only the logs' marks hold the others back.

## What is left

- In the run at 55%, a node had been called slow at its cold start, and was handed a worker back during the shortage. Connections then crawled 14 times in 15 s, and a leader resigned. It was not traced.
- What the marks cost on wide links was not measured.
- Each log still has its own `SendWindow`, with at least 16 kB under way. The link's window could replace them, which would also shorten the queue on links of under 1 Mbit/s.
- Starved tracks change without any report, so a record with no rows can have 60 kB. Below about a fifth of the need, that alone filled a link. While links are full, a step's upkeep is now held to the rows that it takes; see [the tracker's lighter paths](tracker-lighter-paths.md#narrow-links).
- At a quarter of the need, a report that is redirected twice can outlast its gateway's 4 s. It gets 503, and is saved late when it is sent again. That was under 1% on those seeds, but not by much.
- Dropped ghosts make doubles near an edge more likely.
- A node with no copy of a shard fetches its commits as replies, which get the small share. Narrow links were run only with three nodes.
- A checkpoint's copy over a narrow link was run only in `LinkBudgetTest`.
