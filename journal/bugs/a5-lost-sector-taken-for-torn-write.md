# On a cluster of one node, a sector lost from the very last write before a power cut goes unnoticed

- State: open
- Kind: data
- Found by: the project's own review
- Test: `BadDiskTest.theOnlyReplicaNoticesThatItsLastConfirmedWriteIsLost`

**How it shows.** The machine goes down, and a sector of the log's last write then reads as zeros. The replica takes that for a write that the power cut tore, and goes on without it, although it had been answered as saved.
The file is kept in `abandoned/`. Peers cover this, and so does the progress mark if there was no reboot. A sector that fails to read, or has wrong bytes, is noticed.

**The cause.** Only a later write shows that an earlier one was fsynced. Until then, the two cases leave the same bytes.

**Why it is open.** We see two remedies, and built neither. A second fsync before each answer would double a sole replica's wait for its disk. Waiting for a vouch after every torn write would make most power cuts need an operator.
