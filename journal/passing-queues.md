# Queues that end by themselves

**The problem.** `faults whole-brief` [failed from 0.10.0 on](cost-of-0.13.0.md), mostly in a new cluster's first seconds.

**The wrong guess** was that one commit had broken it. Traced side by side, 0.9.0 refused 0 to 416,000 reports in its first 15 s, and 0.13.0 257,000 to 428,000, in six runs each. The case allows about 180,000.
Both stand at a cliff, and the workers' tenth more CPU tips the later one over more often. So no bisection was made.

| cause | change |
| --- | --- |
| A strain began at waits of 1 to 2 s. It closed all young water, threw the queue away, and thinned for five seconds. | `NewCoast`: such a queue begins no strain, and loses only overdue rows. |
| One slow second in a flush did the same. | A queue with a flush in it may reach 2.2 s first. |
| One refused row made the Java client drop some 30,000 that queued. | It waits for thinning, or for a third of its rows to be refused. |
| One refused body made the gateway shed. | It goes by the last second's answers. |
| Showing the harbor took up to a second in one step, and overdue reviews two. | They stop after 100 and 300 ms. A worker that is catching up takes larger steps. |
| Searches for turned radars were a fifth of the long steps. | All are rationed while rows go first. |

Keeping cells where they are for the first 15 s gained nothing. The last two rows' gains were within the noise, and the harbor's worker still has seconds in which it takes few rows.

## The runs

These are all the whole runs on a 32-core AMD EPYC virtual machine. Only the last two rows alternated, and compare. The other series were traced, and had a second cluster on twelve other cores, and each had a host of its own.

| build | timely reports unsaved, % |
| --- | --- |
| The first and the last change, beside a second cluster | 1.51, 3.22, 0.20, 1.35, 0.86, 1.73 |
| All changes, beside a second cluster; three new seeds | 9.9, 15.8, 11.3, 5.0, 3.3, 0.00; 10.4, 15.1, 3.7 |
| Before, alone | 0.44, 0.62, 0.06 |
| **All changes, alone** | 0.000, 0.001, 0.000 |

In the second row, the host withheld CPU in the first two runs of each kind, and the run with 3.3% also showed an object twice for over 10 s. No earlier build ran on that host, so it is not shown that these changes do no harm on slower cores.

**The cost** is that reports wait up to 2.6 s where they were refused. On the slower cores, single seconds then had a p99 of 3.0 to 3.2 s, and once 5.0.

## Brought back

These changes were once taken out, since two cases of `NarrowLinkTest` failed. One was [the test's own fault](bugs/row-deleted-as-cells-move-on-narrow-links.md). For the other's p99 of 3,111 ms, **the wrong guess** was the longer waits:
its late reports had been admitted within 1.2 s.

| cause | change |
| --- | --- |
| On full links, a follower that slipped 1.5 s behind was no longer waited for, and so fell further behind. | `Headroom` waits 5 s more while its link is busy. That case then had 2.2 s. Of ten seeds, one still has 3.4 s, and one saves 62% where 65% is asked. |
| A hot spot's worker gave cells away after 5 s, when its queue was at its limit. | A busy worker that is 0.5 s behind is relieved at once, and sends its ids in large chunks. |
| The queue that a takeover, a pause or a move left began a strain. | `Respite` |
| What had piled up was saved at any age. | [`Overdue`](bugs/loaded-handover-is-late.md), and [a limit on redirected reports](bugs/spare-shards-are-late.md). Both refuse what used to be saved late. |

## The runs since

| case | machine | timely reports unsaved, % |
| --- | --- | --- |
| `whole-brief`, seed 1 | quiet | 0.000, 0.104, 0.001, 0.000, 0.000 |
| Seeds 21, 22 and 23 | quiet | 0.000, **3.928**, 0.327 |
| Seed 22, traced; and with no early relief in the storm | quiet | **2.489**, 0.398; 0.323 |
| `amid-moves` | quiet | 0.000 |
| With only the first change, traced: `amid-moves`, `whole-brief` | busy | **2.714**, 0.209 |
| The same: `overload-both` | busy | 53, which it allows, at 2.1 s in the worst 10 s. **Two objects were live twice.** |
| `amid-moves --warm-up 12 --hold 1`, traced, the first beside tests | busy | **12.569**, 0.000 |

The default suite ran once, on twelve cores of a very busy machine, and 23 of its 32 cases passed. A build and tests shared those cores in the last two. These failed, and none was traced. Of them, only `amid-moves` has been run on a quiet machine since.

| case | worst 10 s p99, ms | unsaved | why |
| --- | --- | --- | --- |
| `narrow-links` | 3,887 | 7.896% | elections |
| `lossy-links` | 3,647 | 8.221% | too many refused |
| `slow-disk` | 1,127 | 4.520% | too many refused |
| `old-disk-peer-down` | 24,319 | 31.703% | an object live twice |
| `two-of-five` | 999 | 11.529% | too many refused |
| `amid-moves` | 1,575 | 4.457% | too many refused |
| `amid-checkpoints` | 2,159 | 1.784% | too many refused |
| `overload` | 10,495 | 0.356% | late |
| `overload-both` | 96,255 | 97.747% | Void: its sender ran 89 s late. |
