# Taking observations in, and the client that sends them

**JSON on a library.** The JSON path may cost 1.5 times the binary one, and the first guess was that this needed a parser
written by hand. It did not. Jackson, with a new parser for every line, reads and checks a line in 870 ns against 36 ns for a
binary row (`testing/benchmarks/run requests.Codecs`). That is 24 times as much, but only 0.35 cores at 400,000/s beside three for
the rest: with JSON out as well, the nodes used 1.16 times the CPU in two pairs of runs. A parser for each line is also what
makes a bad line cost only itself. Lines are parsed as the bytes come, so no body is held whole.

The tail was the surprise: p99 was 270 to 500 ms in JSON against 66 to 77 ms, on a machine with twice as much work as cores.
The client's reader took two thirds of one thread, so it now parses in pieces on several. That freed the thread and did not
move p99 (279 ms).

**One answer format.** The binary path answers in JSON too. A reply with no refusals is 30 bytes, so a second format would
have saved nothing.

**Pipelining is several connections.** HTTP/1.1 answers in order, so one slow shard would hold up a pipelined connection.
With HTTP/2, one connection would pin a large sender to one event loop.

**When to leave a node.** A timeout short enough for a frozen node, 0.7 s, also fires on a busy one, and then doubles its
load. The sender instead asks whether the node has answered anything, and probes `/readyz` when it is quiet. Rows are queued
by their worker's node even while they travel through another, or one dead worker would stall every request.

**A refusal after silence is not a refusal.** A frozen node still has the first attempt in its socket, and may save it on
waking. So the client reports "unknown" where a later attempt was refused for overload, and where "late" may only mean that
the cluster has forgotten the saved copy.

**No cookies.** The page must move between nodes, which are different origins. A cookie would need a sign-in on each, and a
defence against other sites. A token kept in the tab and sent as a header needs neither.

**Limits, tried on a 512 MB heap.** One node met, in turn: 100 bodies of 15 MB at once, 1,000 requests of 10,000 bad lines
whose replies were never read, 300 full requests at once, 120,000 sensor names, 5,000 views, 12,000 connections, and 5,000
unfinished 60 KB addresses. It refused the excess, and saved an observation within 0.2 s after each. The trial showed two
holes that had not yet killed it: unread replies were outside the memory budget, and unfinished addresses, which need no
token, took 300 MB. Replies now count, and an address may have 16 KiB.
