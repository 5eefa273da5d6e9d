# Sites, and work that touches every shard

## Three copies on six nodes

Growing from three nodes to six raises the copies to five, so twice the cores saved only 1.2 times as much. The obvious cure is to keep three.

But the third promise holds while a majority of *nodes* is healthy. Any two of five or six nodes may therefore fail, and with three copies two nodes hold a majority of some shard.
No placement avoids that. So **five stay the default**, and `copies: 3` is for those who must survive only one node or one site.
Two witnesses, which store the log and apply nothing, would keep the promise for less CPU, though not for fewer bytes. They were not built.

## Bytes between sites

With three copies in three sites, a log sends each commit once to each other site. A node with no copy then fetched it from the worker again, for its readers. It now asks a copy in its own site first.
With five copies a commit leaves its site three or four times, where two would do. A follower would have to pass it on to its neighbour, which ties one follower's pace to another's. That was not built.

The manual's bytes for each observation come from two runs. Three nodes sent 450 Mbit/s for 400,000 a second, which is 70 bytes a crossing.
The national benchmark sent about 1,000 Mbit/s for 410,000 to 510,000, at 3.2 crossings and fewer once a site was lost, which is about 100. The figures for each link are worked out from that.

**Workers near their sensors** were not built either. Cells are hashed over all shards, so no shard has a coast, and the Java client sends straight to the worker, so no node sees where a sensor is.
It needs the client to name its site, and the balancer to gather cells by that. It would save half a round trip.

## A site that returns

After 300 s a dead node's copies were made again elsewhere. For a whole site that sends a third of all data over the remaining links, and back on its return, though its disks are whole.
A site of several nodes that are all silent is now waited for twelve times as long. The price is that for that hour some shards survive no further failure.

## What asks every shard

| what | now |
| --- | --- |
| `OwnershipCheck`, twice at each takeover | Only after an outage, a new era or a vouch, or if the controller's map contests a cell. Each record says whether the check is done, so one that is owed passes to the next worker. A record of 0.10.0 says nothing, and so owes it. |
| `Errand`, for an officer's action | It first asks the shard that raised the alert, for 300 ms at most. |
| `Errand`, for a call | Unchanged: only all shards together can show that an identity is ambiguous. |
| `Router.savedAmong` | It already asked only the owners, in a cluster of over twelve shards. |
| `Resumption` | Unchanged. Asking only past partners is unsound, since a rewound log forgets its partners too. It runs once for each outage. |
| `Inquiries`, and the alerts' `Search` | Unchanged: up to one message a second to every shard. Asking in turn would find a far namesake too late. They need a home shard for each identity. |
| History's reads | Unchanged. Nothing records which shards once had a cell. |

The check's question was also what made shards that share a base cell send their ids to a new worker. One that need not check now asks only those.

`ScaleTest` counts the messages of gateways and shards in the 10 s after a kill, with three objects for each node. A node among 12 got 259, and one among 100 got 181. None was a question about ownership.
So few objects bring few new identities, and the test reads no history, so it does not show the last two rows.

**Shards are not retired.** An empty one still holds history and has a place in every cursor.

## One read drew every log

The simulation of 200 nodes had come to take 14 minutes. Half of a profile was in readers' loops, though it has only two streams, one view, and a read of all tracks every 700 ms.
Each read went to another node, which then kept all 200 shards current for 30 s in case the client polled. So some 40 nodes drew every commit of the cluster.

Among more than 16 shards, a node now keeps those that it must fetch for 1.5 s. The price is a snapshot of each for a client that polls less often.
These are seconds of one thread's CPU for the whole run, one run each, on a busy machine. Each change to the product also shifts the seed's faults.

| change | CPU, s |
| --- | --- |
| None | 230 for 35 of the 47 simulated seconds. With a heap of 4 GB it then made no progress, and was stopped. |
| Fetched shards are dropped; a declined request is repeated less often; one barrier at a time rouses a shard | 176 |
| With over 100 shards wanted, a reader's rounds are 15 ms apart, since each looks at all. An update can be 25 ms later for it. | 154 |
| The test's JVM gets huge pages and compact headers, as a node's has | 124 |

In the whole suite, at a load of over 100 on 32 cores, the case still took 13 minutes by the clock. Its one thread there competes with all the others.

Reading a sparse list of shards' counters also copied it for each entry, which was 12% of the first profile. And a worker visited every shard that it had ever sent to at each poll, and a standby at each commit: 11% on 100 nodes.
Both are mended, and were not timed apart.

Before that second mending, with 60 objects a node and no readers, a simulated node took 17.7 ms of CPU a second among 100, and 16.0 among 12. That is 1.1 times, in one run, on a busy machine where other runs of 12 took up to 24.
The simulation has no sockets, TLS or controller there, and gossips only round a ring, so it does not stand for real nodes.

## A forwarded report took three commits

From four nodes up, a shard can fail alone. So a transfer waited until a later record had told the standbys of its commit, lest the receiver's updates depend on one that no live node knows of.
But forwarded reports name no such dependency, and they set the 99th percentile. They now leave at once, unless a track's handoff is ahead of them on the line.
On six simulated nodes in three sites 30 ms apart, the worst reader's p99 went from 190, 187 and 178 ms to 147, 146 and 134, with three seeds.

## A worker of 3 GB

A worker's limit was 500,000 tracks, and 3 GB would be about 700,000. It was [raised later](bugs/worker-holds-500000-tracks.md), since these takeovers were not in time.
These are single runs of `takeover.py` with the default heap, on five cores of a busy machine. There is no run with 495,000 beside them, so some of the delay may be the machine's.

| tracks | fault | first answer, s | longest time with no request saved whole, s | saved whole, of 200 |
| --- | --- | --- | --- | --- |
| 832,000 | kill | 0.38 | 3.8 | 87 |
| 835,000 | freeze | 1.39 | 9.5 | 80 |
| 687,000, with a profiler | freeze | 3.13 | 3.1 | 97 |

With 835,000, the first worker's node had 4.2 GB live, and two full collections of a second each. In the profile, the new worker first read the commits whose summary had not come. A large summary now goes in larger pieces, whose gain is not measured.
After that, a third of the time went on making tracks from rows. A later run here, and five on a host that withheld CPU, were stopped at their time limit. One of those had 495,000.

## The benchmark

The checker simulates, sends, judges and scores in one process, and at 2,000,000 a second it fell up to 36 s behind. A minute of that load would be 6 GB if it were all made ahead.
So `load.Load` simulates one coast ahead of time, and plays it as up to 24, each 6° further east and with its own names. It keeps two bytes for each report, which show any that is lost or applied twice.
It sends through the Java client, and took 0.9 to 1.1 cores for 650,000 a second in a deep overload, and 0.7 to 0.9 for 400,000 that were all saved.

Its sites are relays on loopback that hold bytes back. The fault suite's delay line copies each packet of 1,500 bytes through Java, and needs root. The relays show nothing of TCP's windows or of loss, and clients are not delayed.

## The national service on one machine

This is `national --warm 20 --window 36 --flush-at 42 --lose-site-at 44` on an AMD EPYC of 32 cores, alternating. So it is shortened: the site does not return, and there are no zones.
No report was lost or applied twice. The first run with five copies is void, since its host withheld the CPU and the sender fell 1.7 s behind. Its worst 10 s took 12.6 s.

| copies | p99 to a screen before the flush, ms | worst 10 s on the stream, s | on a screen, s | refused in seconds 40 to 50, % | Mbit/s between sites |
| --- | --- | --- | --- | --- | --- |
| 5 | 259, 299 | 3.4, 3.8 | 8.5, 6.7 | 48, 45 | 896, 932 |
| 3 | 201, 243, 254 | 3.6, 3.7, 2.7 | 3.5, 7.0, 7.5 | 30, 48, 34 | 633, 655, 636 |
| the aim | 120 | | 0.75 | 0.1 | |

Every aim is missed. The loss also made reports late, which has since been [traced and mended](site-loss.md). The four survivors used 15 of their 16 cores.
