# After a start from old disks, the next backup erased a shelving, or the end of one

- State: fixed
- Kind: data
- Found by: a review of the fix for lost acknowledgements
- Test: `RestoredAlertsTest.aBackupCanTellALostShelvingFromOneThatHasEnded`

A restored alert sounded again, or stayed silent though an officer had ended its shelving. An alert's case has the version of its last shelving, so a backup now keeps
what it held unless the cluster has a later one. It keeps no shelving that has run out, or that an escalation or a merge has ended. Both directions were rerun on a real node.
