# The update stream: a subscriber is only a cursor

**The problem.** Every update must reach every subscriber once, in version order, although a track's updates lie in
several logs, the client may change nodes at any moment, and it may stop reading. At 400,000 updates a second, JSON is
about 100 MB/s for each subscriber, so a queue for a slow one fills a heap in half a minute.

| option | why not |
| --- | --- |
| One merged stream a node, with a ring buffer that subscribers index | A cursor from another node is no prefix of this node's order, so resuming needs a second merge anyway |
| Merge by log time, waiting for every shard to pass it | Adds the slowest shard's tick to every update, and one shard without a quorum stops all |
| **A merge for each subscriber, by dependencies alone** | chosen |

A subscriber holds a position in each log and nothing else. It takes the next commit of any shard whose dependencies it
has covered. The next commit comes from 1.5 s of memory, or else from any replica's log, two pages at a time. So live,
slow, resumed and remote readers are one code path. Merging costs a few comparisons a commit; encoding is what costs, and
is shared through an 8 MB cache. The tail is short on purpose: it is 80 MB a second at peak, which a young collection
would copy, and the log's page cache has the same bytes.

**Starting "from now"** took the most thought. The heads of the logs are not a safe cursor: shard B's head may depend on
a commit of shard A that this node has not applied yet, and that older version would then follow the newer. The start is
therefore the heads raised by their own dependencies. Planting the mistake broke none of the end-to-end tests, because it
needs a handoff within one tick of the start, so there is now a test that checks first cursors directly.

**A shard without a quorum** [joins a new stream](bugs/c2-new-stream-refused-beside-dead-shard.md) when it returns. Its last known commit may repeat what
other clients saw, and joining it at a barrier loses what it commits in between, so it joins by time.

**Cut off, or in an election?** Both look like silence. A node whose own replicas are silent asks its peers for news,
which it needs anyway for shards that it does not hold. If they answer, it is an election, and streams stay open. Silence
is counted only while the process runs, so that a long pause of its own does not make it drop its clients.

**What we got wrong.** A check for cursors from another cluster compared the reader's position, not its start, with the
barrier. A reader that was catching up from a peer's log passed the barrier and got a false 410: 2 of 500 simulated
fault runs showed it. And closing the connection of a client that has stopped reading does nothing in Vert.x, which first
waits for the pending writes; the test of the unread limit hung until the channel itself was closed.

## Slow links

Plain JSON [filled the links](outside-audit.md) between machines. The fastest level of deflate makes it 5.5 times smaller, at 135 to
245 MB/s a core, and loses almost nothing if each commit is compressed alone. The binary form shrinks only 1.5 times, at 60 MB/s.

| option | why not |
| --- | --- |
| Vert.x's own compression | It runs for each reader, on the event loops that take observations. By the rates above, that is 0.4 to 0.7 of a core each at peak. Not tried. |
| One gzip member for each commit | Many clients stop after the first. |
| Compress whenever `Accept-Encoding` allows | Many libraries send it unasked, and a Java `Reader` over `GZIPInputStream` then holds a quiet stream's lines until its buffer is full. |
| **One member of independent blocks, shared by the readers, and asked for with `compress=true`** | chosen |

**Round trips.** At 5 ms, three readers kept up either way. At 20 ms, new connections often stuck at 23 Mbit/s for seconds, compressed
or not, and fell up to 6.7 s behind. That is one packet a round trip on a network with 60,000-byte packets, and `ss` showed the
reader's window as the limit. With `tcp_rmem` starting at 4 MB on the reader's machine, none did. Two measurements at 400,000 a second
were spoilt, because the cluster already held earlier coasts and refused 9% and 62% as overload. A new cluster refused none. [The cause](overload-earlier.md#a-cluster-that-is-not-fresh) was the throttle.

**A more patient client did not help starved nodes.** We let the sender wait four times a node's slowest recent probe, up to 2 s, in
place of 0.7 s. Each figure is the p99 of one `faults overload --objects 12000` run, on unequal machines. The change was dropped.

| nodes ran for | 0.7 s | more patient |
| --- | --- | --- |
| 55% of every 10 ms | 2.4 and 1.9 s | 3.1 and 5.3 s |
| 30% | 6.8 and 57 s | 29 and 29 s |

## A handoff from a shard that then fails

"A silent shard holds up no other" was not quite true. A worker sent a track on as soon as it knew that the release was committed. If it
died then with most of its replicas, the receiver's commits depended on one that no survivor knew to be committed, and every stream waited.
`LostMajorityTest` shows it in 3 seeds of 3. Its first versions passed without the fix: a stream that was already open had fetched the commit from
the worker, or the kill took the receiver's worker too.

| option | why not |
| --- | --- |
| Publish the receiver's commits without the tracks that came | The cursor must name those tracks, and their rows come out later under an older epoch, which breaks another promise. |
| Publish all, and drop the sender's older rows when they come | Their lineage must be listed exactly once. |
| **Send a transfer only once a record appended after its commit is committed too** | Chosen. A majority then knows. It costs a tick, and only where shards have different replicas. |

It is not complete: if exactly the replicas that know are lost, no live node has the commit, and nothing can publish it.

## Readers that stop

3,000 of them killed a node with a heap of 1.5 GB. Each held 2 MB of its own, two pages of each log, and megabytes in the kernel. Now four at a
time may catch up, and unread pieces are counted once against a twelfth of the heap. With that alone the node lived, but the kernel held 2.7 GB for
the sockets, 0.7% was refused and the p99 was 1.25 s. A fixed send buffer would have capped distant readers, so the server moved to Netty's epoll
transport for `TCP_NOTSENT_LOWAT`: 80 MB in the kernel, nothing refused, and 0.21 s. One run each, at 40,000 a second on a busy machine.

## 410 or 503

Two rebuilt replicas outvoted a paused one that still had the cursor. Only all replicas together can now say "gone". That alone would leave a
day-old cursor at 503 for as long as a node is dead, so a cursor carries its time, and from 15 minutes a majority is enough.

## The compact form, and leaving a node

Rows are differences from the row before in the same commit, so a commit is still encoded once for all readers, and any reader can start
anywhere. On Tessaly they take 19.3 bytes, and 21.6 with lineage, against 88. Differences from a track's last update would be smaller, but need state for each reader, and were not built. JSON went from about 290
to 235 ns an update, by a polynomial for the course and no division by a variable; what is left is spread over its twenty fields.

The client used to bear 0.7 s of silence when sending and 1 s when reading. It now bears 0.25 and 0.3 s, and twice as long each time that this runs out again
soon. A send that is given up is left running, since breaking it costs a TLS handshake. A second stream beside the first was not built: moving
costs one round trip, and cursors make it exact. With the reader's node frozen under 400,000 a second, the worst 10 s p99 was 1,019, 1,055 and 1,039 ms in
0.4.0, and 611, 579 and 487 ms at b6c73e0, in alternating runs on 16 quiet cores.

## What compression cost before 0.5.0

These figures are for JSON with lineage from 60,000
objects, over TLS, each from 8 s on a virtual machine with 8 AMD EPYC cores. Such machines differ in speed by up to a factor of 2.

| reports a second | a reader, plain | compressed | the node's cores: no reader | one, plain | one, compressed | several, compressed |
| --- | --- | --- | --- | --- | --- | --- |
| 150,000 | 289 Mbit/s | 51 Mbit/s | 0.7 | 1.0 | 1.15 | 1.14 with eight |
| 400,000 | 749 Mbit/s | 131 Mbit/s | 1.5 | 1.95 | 2.6 | 2.5 with four |

A snapshot of all 60,000 tracks shrinks from 18.4 to 3.1 MB. A reader that is catching up, and most of a view, are compressed for that
client alone, at 130 to 250 MB of JSON a CPU second.

## Readers that fall behind together

An audit on separate machines broke the third promise. Five compressed JSON readers met at one busy node during a flush, and stayed 12 s behind.
Encodings were kept for 8 MB, a sixth of a second of JSON. So readers that were further apart than that each encoded and deflated for themselves, and
the node had five times the work just when it was short of CPU.

While two or more streams are behind, the cache now holds 96 MB. The first reader does the work; the others go faster, reach it, and stay with it.
Below, readers resume from one old cursor 150 ms apart, on a node of two cores, and each reads 60 MB of gzip. Each build ran in turn.

| build | one reader, s | five readers, s | the node's CPU for five, s |
| --- | --- | --- | --- |
| 8 MB (nine runs) | 3.5 to 4.3 | 9.2 to 11.3 | 14.6 to 19.3 |
| **96 MB while streams are behind** (six runs) | 3.4 to 3.9 | 3.4 to 3.7 | 4.5 to 5.4 |
| And eight turns at once, for four (nine runs; not kept) | 3.6 to 4.0 | 3.3 to 4.0 | 4.2 to 6.4 |

Holding the leading reader until the others arrive would need no memory. It was not built: a reader on a slow link would then hold back a healthy one.
Readers that are over about 2 s apart still work alone.
