# Failover time

**The problem.** The picture may stall for 1.2 s when a node is killed, frozen or cut off, and overload must cause no
elections. In the spike, Ratis with timeouts of 300 to 600 ms took 717, 1,282 and 866 ms after a kill, and 1,219, 621 and
803 ms after a freeze. That left nothing for the worker, and 300 ms is within reach of a garbage collection on a busy
machine.

**Why, from its source.** A follower sleeps for one timeout and only then looks at the clock, so it notices after one to
two. The follower with the shorter log may stand first, and then waits out the frozen node's vote. While it waits, it
cannot answer the rival that would win.

**Options.**

| option | result |
| --- | --- |
| Shorter timeouts, 300 to 450 ms | What we began with. The worst case is still 900 ms, and the margin against pauses is 300 ms. Not measured on real processes. |
| **Our own detector, which starts Ratis's election** | Chosen. |

A follower has lost the leader when the connection of its last append closes, or after 500 ms of silence. It asks the
others whether they have too. The one with the longest log then stands, as if the leader had handed over; a fixed rank
breaks ties, so votes do not split. Safety is untouched, since the election is Ratis's. Its own timer, at 600 to 900 ms,
remains for elections that follow a failed one.

**Result.** The longest stall that clients of the other nodes saw, in one run each of `harbor-watch faults --objects 3000`
on a busy shared machine:

| fault | ms |
| --- | --- |
| kill | 191 |
| freeze | 561 |
| one-way partition | 606 |
| disk that stalls for 1.5 s at a time | 727 |
| full disk | 601 |
| two of five killed | 409 |
| one link cut | 73, and no election |

**A stalled disk.** Ratis commits only what the leader itself has flushed. The plan was to hand over after 700 ms without
a commit. But when all disks stall together, as on one machine, that is an election for nothing. The clock now starts when
a majority without the leader has an entry. A follower that waits for its own disk says so every 100 ms, so that the
leader does not take it for dead.

**What went wrong.** A full disk first cost 1,174 ms, again and again. The node led nothing, so the controller kept giving
it shards; the leader resigned, and only then did the election fail. A leader now asks its successor first, and a node
whose disk has lately stalled or failed says no.

**A starved cluster.** Five nodes on one core were not ready after 150 s. Each TLS handshake outlasted the call that wanted
it and was begun again, and each new leader resigned after a second without answers. Handshakes now finish in the
background, and a new leader has 10 s for its first commit. That cluster was then ready in 96 s, but still held about one
election a second. Now the 500 ms doubles whenever a leader that was given up is back within 3 s: ready in 93 s, and no
election for a lost leader in the last 40 s. The price is that a freeze within a minute of a short pause takes 1 s to notice.
