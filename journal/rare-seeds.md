# What rare seeds found

**The problem.** CI runs 200 seeds of the cluster simulation. Of 2,000, three to five gave a wrong answer, and one rewound seed of 400 applied a report twice.
We ran about 16,000 and traced each kind. Each fix below has a test that fails without it.

| wrong answer | cause | remedy |
| --- | --- | --- |
| A read lacks a track | A track in transit was dropped after 120 s of log time, which leaps after an outage. | The limit counts this node's sweeps. |
| A read lacks a track | After a second, a read asked for the loaded shards' barriers without waiting for the rest. A track then left a shard before its snapshot, and reached another after its barrier. | Each load makes the read ask again. |
| A timely report is `late` | Ids outlive a jump of time by a minute, but a checkpoint forgot that. | The checkpoint keeps that time. |
| A report is applied twice after a rewind | A worker admitted after 2 s unless a whole round had shown a dispute. A cell on its way hid the dispute, and a disputed cell could be passed on. | One answer is enough for doubt, only the maps of one moment end it, and no cell moves meanwhile. |
| A timely report is `future` | A first heartbeat, held up for seconds, passed for the middle clock between a right and a wrong one. | A lone word only bears this node's clock out. |
| Two leaders in a term, and lost commits | See below. | The gate also waits for the nodes that a blank replica names. |

**Wrong guesses.** We blamed the missing tracks on the read's patience with loading. Both seeds that we traced had the other cause. The suspected fault was real too,
but the judge could not see it: it excused any track that was updated during the read, and arriving is an update. It now asks for each track that was live throughout,
and that found the fault in 3 seeds of about 6,000.

The double application did not come back in 12,000 rewound seeds. With up to seven times the cell moves in the 3 s after the restart, and 5% of messages lost in a fifth of the runs,
it came in 10 of 4,000. With the remedy it came in none of 12,000. That harsher run is not in the suite. The second round makes the run on 200 nodes take 167 s, for 145 (one run each).

**The gate.** A log moved from nodes 1, 2 and 3 to 1, 2 and 4, and node 3 deleted its copy. Node 1 came back on an old disk, node 2 had been cut off, node 4 was down, and node 3 was
to join again. By the old members all had answered, so the old disk counted as a witness. Only one disk was bad, but the deleted copy made two. The price of the remedy is that a blank
replica with an outdated placement can make the gate wait for a node that is gone, when no majority is current. The operator's word ends that.
Of 100,000 seeds of the Raft simulation, 37 now fail its check of recovery. In the one that we read, two of five disks were blank, a third had rebooted, and a blank one named a node that was down.
Those reports could as well have come from a log that had moved on, so we chose to wait. The check is unchanged.

**What is left.**

- If the owner of a disputed cell stays silent for the first 2 s, both shards admit. Waiting for every shard would let one dead shard stop all others.
- About one seed in 1,000 still refuses as `future` a report that is 3 to 4 s ahead. In those that we traced, two nodes had restarted and one had a wrong clock. Either the only reports
  were too early for both clocks, or a word that was held up passed for the wrong clock's correction. We could not measure a gain from the remedy above.
- About one seed in 2,000 shows an object twice for 11 to 22 s. In the four that we looked at, one of the two tracks was 0.3 to 4 km off and dated about 10 s back. We have not traced them.
- One seed commits a record 11 s after a wrong clock dated it, and the judge allows 10 s.
- In one seed a node gave no definite answer within 3 s beside a blocked link. We have not traced it.
