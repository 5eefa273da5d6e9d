# After a power cut of all nodes that one machine does not survive, its logs wait until the operator vouches for the others

- State: open
- Kind: stalls
- Found by: a review of the design
- Test: `OneDiskTest.twoIntactDisksOfThreeServeAfterAPowerCut`

A replica cannot tell a reboot from a reboot with an old copy of its disk: the two leave the same bytes. Take three replicas, where a write was
confirmed by A and B alone. A is gone, and B returns with a disk from before that write. B and C now see exactly what they would see if the write had
never been made. Any rule that lets them go on in the second case loses a confirmed write in the first. So only the third replica, or the operator's
word that the disks are current, can settle it. [The vote gate](../vote-gate.md) has the rule.

That holds for one disk only, so it is open. Left to try: a mark on a second device, which an old copy of the disk would not match.
