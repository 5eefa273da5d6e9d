# A vouch gives every moving track a new id, though the disks were current

- State: fixed
- Kind: picture
- Found by: a test of a power cut that one machine of three did not survive
- Test: `VouchTest.aVouchForIntactDisksChangesNoId`, `VouchTest.oneThatADamagedDiskIsNeededForDoes`

Of 1,296 ids, 1,110 changed. A shard took every vouch for a loss, and [lost records may have ended any track](a2-rewind-repeats-transfers.md).

Every commit was on a majority. So if a majority of the disks is there, shows no damage, and is current as the operator says, nothing is lost.
The replica that begins the new era asks the others whether their disks were intact before the vouch. If a majority was, and its own log goes as far,
it begins the era 1,000 terms into its age. The shard reads that from its epoch, and starts as after any power cut: it waits for the other shards, and
renumbers only if one of them can show a loss.

In `faults vouch-after-power-cut` with 600 objects, 206 of 212 named ships got new ids without this, and none of 216 with it.

| option | why not |
| --- | --- |
| Renumber only when another shard shows a loss | A vouch for a damaged or empty disk is a known risk, and a shard with quiet edges has no witness. |
| Count such a vouch as a restart | If the word was wrong, the disk that returns must find that it has missed a vouch. And reads would name no gap. |
| Keep the verdict in the leader's memory | A cold node often hands over before the shard's first record. |
| **Put it in the term** | Every replica and successor has it, and 0.13.0 sees an ordinary term. |

**What is left.** If a disk is empty or damaged and the vouch cannot do without it, nobody can know that nothing was lost, so ids still change. So they do if a
replica of 0.13.0 is needed for the majority. If the operator's word is false, the machines were rebooted and
no other shard recalls the lost stretch, tracks that ended in it come back under their ids. That was already so for a boot of all nodes from old disks.
