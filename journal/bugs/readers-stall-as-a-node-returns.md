# The readers that came back with a busy node drew their backlog from the leaders, and once everything stood still for 3 s

- State: fixed
- Kind: stalls
- Found by: a run through a kill
- Test: `UpdateStreamTest.soDoesOneAtANodeThatIsTooBusyToKeepUpWithItsLeaders`

The needless reading is proven and fixed. That it caused the stall is likely, but not proven: the stall was seen once, and could not be brought about again.

**What that run's records show.** It had three nodes of one core, at 47,000 reports a second, on an overloaded machine with one disk.

- The stall began within a second and a half of the returning node's opening its port, 5 s after its replicas had begun to catch up.
- That node had no workers, and counted as slow, so no worker heeded its readers. Two of the stalled readers never left the other nodes.
- Saving stood still too, in all shards. There was no election, heartbeats went on, and the two healthy nodes used less CPU than before.
- Those two sent 42 MB for readers in those seconds. That is about the backlog of the returning node's one reader.

A node read its own log first only while it kept up with its leaders, which a cold one on one core did not. So the leaders read again, past the page cache, what they had just sent it.
A stall of the disk that all three shared fits every point, since a leader resigns only if other disks are quicker. Nobody timed the disk in that run.

**The fix.** A reader always tries its own node's log first.

**The same run on a quiet machine,** with `fdatasync` timed beside it. The figures are of the 16 s around the return.

| build | returns | longest stall, ms | longest `fdatasync`, ms |
| --- | --- | --- | --- |
| Before | 5 | 163 to 320 | 13 |
| Before, on a busy host | 5 | 510 to 746 | 98 |
| After | 10 | 220 to 302 | 13 |
| After, on a busy host | 5 | 335 to 417 | 12 |

Five more before the fix were cut short by the script's time limit, after a slow start, and gave no figure. No node fetched a backlog in any run, so these show that a return does not stall by itself, and say nothing of the fix.
