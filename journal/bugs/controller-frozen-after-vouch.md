# After a vouch for old disks, no token could be issued or revoked once the third node returned

- State: fixed
- Kind: stalls
- Found by: an independent check of clients' records
- Test: `ControllerTest.aNodeThatReturnsAfterAVouchWithWhatWasLostTakesTheControllersStateWhole`, `ControllerTest.aControllerThatHasLostEntriesWhichTheNodesKnowGoesOnFromThose`

The returning node's copy of the cluster's state had a higher version than the rewound controller's. The others fetched it, and the leader, finding itself behind,
refused everything for good. With a lower version it was worse: the node added the new entries to its own lost ones, and differed unseen.

A leader whose term has leapt, as a vouch makes it, now first commits the newest state at hand under a version that has the log's era in its high bits. Every copy from before
is then older, and is replaced whole. A leader that is behind its node's copy does the same, where it used to refuse.

Taking the returning node's state instead would undo revocations that were confirmed after the vouch.

**Cost.** One entry of the whole state's size after a vouch. Changes that only the absent node had are lost with the rest of what the vouch gave up, [but for revocations](revocation-lost-by-vouch.md).
