# A restart between two vouches gave every moving ship a new id, though the disks were intact

- State: fixed
- Kind: picture
- Found by: an independent test of the core
- Test: `VouchTest.norDoesARestartBetweenTwoVouches` and `VouchTest.alsoAfterARestartWhenItsDamageNoLongerShows`

After a power cut, the operator vouched for one node, restarted it because nothing seemed to happen, and vouched for the second. All 36 named ships got new ids.

A vouch clears a disk's note of damage, so a replica [must remember](harmless-vouch-changes-ids.md) whether it was intact before. It did so only in memory.
Now a file `was-intact` beside the log holds the term for which that is true. It counts only while that term is the saved one and no damage has been found since, so a torn write or a run of 0.14.0 reads as "not intact".
