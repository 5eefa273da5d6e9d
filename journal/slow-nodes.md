# Finding a slow node, near or far

**The problem.** Peers timed only a node's appends. A scheduler serves those at once however starved the node is, so its workers left after 5 to 7 s, or never. Where appends took over 25 ms, nobody was judged at all.
And beside one near follower, a healthy far one looked slow, and lost its workers.

## Distance

Appends are now timed beyond the link's best round trip, which an echo measures each second. Taking the quickest append instead would have excused a disk that was always slow. The best is forgotten after 10 s, since
routes change, but only after five minutes while the node is slow. The mean slides with each heartbeat, and a lag counts from its first late append, so a verdict takes 1.2 s and one hiccup of a second still brings none.

The first version collapsed [narrow links](narrow-links.md). Those drain in turn, so each node found now one peer slow and now the other, and every handover added bytes. A node whose followers have all been late now accuses nobody for 10 s,
and votes against the others' accusations.

## Starvation

| sign | why not |
| --- | --- |
| Late timers, or slow answers | Short tasks are not late. |
| The workers' waiting for a core | It is as high when the node's own threads are busy, and ends when the workers leave, so they would come back. |
| The machine's idle time | It misses a quota, and is read in a different way on each system. |
| **A timed task, once workers wait while the process has cores unused** | Chosen. It costs nothing on a healthy node, and 3% of a core meanwhile. |

The task takes 8 ms of CPU. Its stretch, times the share of the cores that the process did not use, is about 1 when the node only competes with itself. Three results of 2 or more make the node say that it is starved.
Peers that are not pressed themselves then find it slow.

Two faults showed on real nodes. Busy peers now and then felt pressed, so the verdict flickered and a worker came back. A verdict now holds. Then three nodes on the same two cores kept one of themselves empty for good.
So peers time their own cores while another is starved, and drop the verdict after 10 s of doing no better. Crowded nodes, which are told that they have one core, do not judge this at all.

With 12 spinners on one node's core, 20 ms from the others, its workers had left after 1.4 s and stayed away, and p99 was 0.8 s. At 60 ms, `faults starved` had a p99 of 0.8 s, and refused nothing.

## Readers

`/readyz` fails while commits reach the node's readers over 2 s late. The Java client's sender used the same probe, left such a node, and sent its reports over the very links that were behind. It now asks `?sensors=true`.
A cursor's time was that of the last commit of any shard, so a reader stayed on a node that had two shards of six late by 3.5 s. It now tells of the latest.

## Adding nodes

Three nodes on two cores, at 220,000 reports a second, were joined by three on two more. p99 was 0.6 s while copies were made, and 3.6 and 2.6 s around two handovers. The controller had given a loaded worker to a new node that had none,
and took it back when that node's own shard came. Nodes that await shards now get no workers. The run was not repeated with that change, and its sender fell behind, so [the bug](bugs/adding-nodes-under-load-is-late.md) stayed open until [it was traced](cold-nodes.md).
A node that has just woken is still handed its workers 1.5 s apart. On starved cores, each of those stalled its shard for 3 to 4 s.
