# On a cluster of one node, a sector lost from the very last write before a power cut goes unnoticed

- State: fixed
- Kind: data
- Found by: the project's own review
- Test: `BadDiskTest.theOnlyReplicaNoticesThatItsLastConfirmedWriteIsLost`

**How it showed.** The machine went down, and a sector of the log's last write then read as zeros. The replica took that for a write that the power cut tore, and went on without it, although it had been answered as saved.
So it did if the last file was cut short, or was gone. Peers cover this, and so does the progress mark if there was no reboot.

**The cause.** Only a later write showed that an earlier one was fsynced. Until then, the two cases left the same bytes.

**The fix.** A log's only voter fsyncs a receipt, which holds its last index, after each write and before it answers. A log that ends before its receipt is damaged: the node says so, keeps the file, and waits for a mended file or a vouch.
A write that was really torn has no receipt, and needs no operator. On a running node that was killed, had its mark cleared and its last sector blanked, `status` named the damage.

The receipt has a file of its own. Behind the entry it would share the entry's block, and be lost with it. A receipt that is itself lost proves nothing and costs nothing, so it now takes two faults of the disk to hide the loss.

**What it costs.** A second fsync for each write of a log with one member, which was 1 ms on our disk. Logs with more members write no receipt.
The test of a torn write used to blank a confirmed one. It now also takes back that write's receipt, as a power cut would.
