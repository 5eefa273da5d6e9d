# The first version

The tag `first-version` is commit `ed44447`. Later versions are measured against it.

Its nodes were run, by the fault suite of a few commits later, on three separate 8-core machines with a fourth for the clients, over TLS: 60,000 objects, 153,000 observations
a second for 120 s, with five update streams, views and snapshots under the checker.

| run | result |
| --- | --- |
| `kill -9` of one node, restarted 20 s later | 18,359,469 saved; none lost, doubled or out of order; p50 31 ms, p99 94 ms; longest stall 361 ms |
| `kill -9` of all nodes, restarted 2 s later | none lost, doubled or out of order; stall 5.7 s; p99 under 3 s outside the outage, 7.1 s with it |

It did **not** keep the fourth promise: 34 objects were shown twice for over 10 s in the first run, and 315 in the second.
The seeded cluster simulation failed on the same point. Overload at three times capacity also broke the third promise,
because requests queued in front of the workers, where nothing refused them.
