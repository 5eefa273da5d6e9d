# What a request and a line of JSON cost

**The problem.** In the brief's storm at 3e3c7f52, the way from a socket to the worker and from a commit to a reader's socket took 28% of all CPU but the compilers'.
The aim was a third of that. **It was missed: about three quarters is left.** All figures are from a 32-core Xeon virtual machine that was busy with other work, so only ratios count.

## Where it went

The storm has only 770 requests a second, and their median has 69 reports. So each of a node's four event loops gets one every 15 ms, and meets it with cold caches.
A request reads its socket at least twice, for its head and its body, writes once, and wakes its loop three times. Each part for another node woke two more threads.

The last two columns are one pair of runs, side by side on three cores each, at 0.4 of the storm with no kill and no precompiling. They are samples in the last 50 s, in hundredths of 3e3c7f52's sum.
The later build also has other work, of which forwarding once a beat (`Forwarder`) falls in this table.

| stage | at full size, % of all CPU | 3e3c7f52 | later |
| --- | --- | --- | --- |
| HTTP: Netty, Vert.x, tokens, limits and replies | 5.8 | 23 | 19 |
| Sleeping, waking, and the sockets of requests | 4.3 | 14 | 13 |
| Reading JSON | 3.4 | 10 | 5 |
| Routing and forwarding | 6.1 | 24 | 13 |
| Admission | 2.7 | 9 | 8 |
| Writing the stream's JSON | 4.6 | 15 | 10 |
| The stream's socket | 1.3 | 4 | 3 |
| **All** | **28** | **100** | **74** |

Copies of rows are not the cost. Those in `Part.split`, `Admission` and `ScanQueue` take 0.5% together. Nor do Netty and Vert.x keep the compilers busy: under load they are 4 to 5% of their work.

## What was kept

| change | gain by itself |
| --- | --- |
| A plain line is read in one pass, which also finds its end. Both readers fill one `LineValues`, which is checked once. | 247 to 156 ns a line in `requests.Codecs`, the best of 600 rounds. The floor, on a quicker machine, is 130 to 150. |
| Unknown keys with plain values, any spaces and UTF-8 are plain too. One such line used to send the next 16 to Jackson. | See the next row |
| A time in RFC 3339 is cut up by hand. The JDK's formatter took 1.4 µs. | With both, a node's event loops took 3.6 µs for 7.3, for lines that have all of these, over TLS. One pair. |
| An update makes room once, takes small numbers from a table, and copies its shard, epoch and sensor ready-made. | 293 to 192 ns an update, with lineage |
| A token's hash and grant, and a client's seat, are kept between requests. A write that goes straight into the socket is not counted as held memory. | Not timed alone. They were a tenth of the first row above, and 0.3% of the national service. |
| A batch is routed by runs of cells, and its columns are sized by its first line. | Not timed alone. The splitting was 0.5%. |

**Small requests did not gain.** With three reports each over TLS, 2,000 a second, the event loops took 121 µs a request before and 144 after, and 59 and 56% of the node. That is one noisy pair.

## What failed

Variants took turns every 6 s in one cluster, at 150,000 a second in JSON. The figures are these stages' samples for a hundred of the others', without compilers and collector.

| event loops | forwarding at once | once a beat | and the loops sleep until twice a beat |
| --- | --- | --- | --- |
| Four | 38 | 37 | 35 |
| One | 36 | 34 | 31 |

- **Naps.** A loop with many posts sleeps for some milliseconds, and wakes in time for the workers' beat. With four loops a nap gathers one request. At 2,000 small requests a second it saved none of the loops' time
  in one series and a tenth of it under the profiler, and answers came 3 ms later. [The patch](cost-of-a-request.naps.patch) applies to 0d091a11.
- **One loop with naps** would save about 3% of a node. But [a flood needs four](overload.md), and Vert.x cannot move a connection, or choose its loop. Closing three loops' connections whenever a node is calm would break healthy senders' requests.
- **Finding a number's point and end from two words at once** left a line at 152 ns for 157. More inlining gained nothing either. The reader is bound by its instructions, at about 14 ns a field.
- **Reading a whole flood instead of skimming it** would delete the skimmer, but took 198 ns a line for 68, and 375 for 98 with the quick compiler alone.

## Not built

- A Netty handler of its own for observations. Vert.x is a fifth of the first row, so 1% of a node, for a second path through tokens and limits.
- A Java client that sends once a beat. It would save about 2% at 400,000 a second, but each missed beat costs all its rows 25 ms, so it must first learn the beat's phase from the replies.
- One follower of logs for tracks and alerts. The two share only the idea: one relays whole records and keeps 1.5 s, the other relays decoded changes and keeps the last 2,000. Alerts could use the first with thinned records,
  but a node must answer 0.13.0's questions about alerts until level 3 goes, so only `ChangeReader` could be deleted now.

## Reads of history

Writing the reply is not why `/v1/history` became slower. For 5,000 objects over 50 s, a reply of 4.8 MB, it took 14% of a node's CPU. `PlaybackSearch.join` took 23%, reading the shards 17%, and the collector 29%, with a heap of 1 GB.
