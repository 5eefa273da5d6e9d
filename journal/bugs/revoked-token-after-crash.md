# A revoked token worked again after all nodes had crashed, and could issue itself a successor

- State: fixed
- Kind: access
- Found by: an independent test of the operator's tools
- Test: `ContactTest.nodesThatStartWithEquallyOldCopiesAreNotCurrentUntilTheLeaderSaysSo`, `TokenDoubtTest.aTokenThatWasRevokedBeforeARestartNeverWorksAfterIt`

With 60,000 names, `cluster.state` was written up to 16 s late. After a crash every node started from such a file, heard that no peer knew better,
and honoured the token until the controller had replayed its log. If the controller had to wait for a node, that lasted as long.

Gossip cannot prove that a copy is current. Now, after each start, pause or cut, a node asks the controller's leader for a barrier: an entry that changes
nothing, and whose commit shows that the leader had missed nothing. Until it has that version it answers 503, and deletes no replica.
A change of tokens is also saved at once. A request to issue or revoke names its caller's token, and the controller refuses it if that was revoked first.
A revoked token's grant is kept, for the newest 1,000, so a revocation can be repeated until it is confirmed.

Saving the file before confirming would not have been enough, since a disk can be an old copy. A lease would have stopped the picture at each of the controller's elections.

**Cost.** A node that starts, wakes or is reconnected while the controller is down serves nothing until it is back, unless [most nodes confirm it](../serving-without-the-controller.md).
`status`, the metrics and `vouch` go by the node's own list meanwhile, since they are the means to bring the controller back.
