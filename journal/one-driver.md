# One driver for the logs, over one kind of link

**The problem.** [Our own Raft](own-raft.md) has no threads, sockets or files, so something had to give it them. The logs also had
blocking sockets of their own, which believed a header's word for who was calling, and never renewed their keys. The replacement was to cost no more CPU than 0.5.0,
whose hot path already [passed Ratis by](append-cost.md) and woke few threads.

All figures are from AMD EPYC virtual machines with ext4. There a wake-up costs about 60 µs with all that follows it, so we counted wake-ups first.

## Who runs the core

| design | threads woken for a record, besides the disk's sleeps | verdict |
| --- | --- | --- |
| 0.5.0: a sender for each follower, blocking calls | 10, and Ratis's applier | |
| The core on a Netty event loop, and a thread for the disk | 14 | Not built. Each write must wake the loop again, to say that it is done. |
| **The core under a lock, run by whichever thread has news** | 10 | Chosen. The thread that has fsynced an entry sends it, or confirms it, itself. |
| The same, and the socket's thread writes the disk | 8 | Not built. A stalled disk would hold up routed rows, and one log's fsync the next log's. |

That needs a socket that any thread may write without blocking, which Netty's pipeline does not give. So the links run on the JDK's selector, and keep Netty's BoringSSL engine.
What a thread sends in one *burst* leaves in one system call for each peer.

| three runs each, in turn, on a quiet machine | 0.5.0 | this |
| --- | --- | --- |
| µs an append, `log.LogBenchmark 40 45000 25 15` | 1,388, 1,302, 1,375 | 1,223, 1,628, 1,365 |
| Threads in that process | 192 to 197 | 78 to 79 |
| Longest stall, ms, `faults --objects 3000 kill` | 111, 126, 127 | 124, 75, 74 |
| The same for `pause-10s` | 577, 553, 593 | 520, 520, 526 |

The host made the machine wait nine times as long in the run of 1,628 as in any other. **The wrong guess** was a gain of 10 to 15% from losing Ratis's timers. Those went, and the
selector's extra system call and our own clock took it back.

Two small changes followed. Each ran against the commit before it twice on each of three machines, with three nodes taking 150,000 observations a second.

| change | before | after |
| --- | --- | --- |
| The clock is not woken for a deadline that a write will end | 121 wake-ups and 10 to 13 ms of CPU a second | 21, and 3 ms |
| A commit's answers, transfers and ghosts leave in one burst, and so does the gossip | 1,350 to 1,380 wake-ups of the links' threads, and 146 to 177 ms | 1,080 to 1,160, and 114 to 146 ms. The worker now pays for its writes, so the whole is within the noise. |

An idle cluster of three used 0.094 cores and woke 440 times a second, beside one of 0.5.0 with 0.165 and 1,097. That was one run of 30 s on a busy machine, a few minutes after the start. A fifth of ours was still the compilers.

## One write for a node: measured, and not built

The disk is half of an append: three writes of about 200 µs, each of which sleeps three times. A journal for the whole node would save the writes that
coincide. We traced one node's 1,291 writes in 6 s, with all six shards on one beat, and replayed them through a single writer.

| it waits for more | writes left | mean wait added to a write, ms |
| --- | --- | --- |
| not at all | 92 to 97% | 0.1 to 0.2 |
| 1 ms | 70% | 0.9 |
| 2 ms | 57% | 1.6 |
| 4 ms | 43% | 3.0 |

A commit has two writes in series. So waiting 2 ms saves an eighth of a record's 2.1 ms, and adds 3.2 ms to each commit. A tick that is 3.4 ms longer saves as much, adds half that
on average, and needs no code. The same holds for keeping appends and ghosts back to share a frame. A journal would pay with dozens of logs a node, or a disk with few operations a second.

| also tried, in a C loop with writes of 8 to 160 kB | µs of CPU a write | why not |
| --- | --- | --- |
| A sparse file, as now | 192 to 218 | |
| A file that was filled with zeros first | 147 to 175, and 2 to 4 ms a file | It saves 5 to 9% of an append, and writes every byte twice. |
| `O_DSYNC` | the same | |

## Telling damage from a torn write

One flipped bit in the open file used to pass for a torn tail. A power cut leaves whole sectors unwritten, which read as zeros, so a bad entry with no blank sector is damage.
A sector can also be lost later, and a sound entry behind it proves nothing if both were in one write. So each entry now says how far the file had been fsynced when it was written, in a head with its own checksum.
What cannot be told apart is a blank sector in the very last write. Peers or the progress mark cover that, and a sole replica keeps the file.

## What the fault suite found

A node that was frozen amid a write took that for a stalled disk, and was the last choice to lead for 20 s. When a second node was then lost, the third took all six shards. One such run refused 1.7% of reports, probably for that reason. The core now leaves a pause out of a write's time.
