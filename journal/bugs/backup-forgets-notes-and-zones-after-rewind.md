# After a cluster went back to old disks, the next backup erased the last copy of zones, notes and closes

- State: fixed
- Kind: data
- Found by: an independent test of backups and upgrades
- Test: `BackupRunTest.whatARewindHasCostStaysUntilItIsChangedAndWhatWasDeletedDoesNot`

A run replaced each table whole, but for names and for alerts that were gone altogether.

The folder now notes the registry's version. If the next listing does not descend from it, the rows that differ are kept beside the
cluster's, the run names them, and they stay until the cluster changes their keys. A plain union would have revived every deleted zone.
A row that was edited between the rewind and that run looks like a lost one, which is why the run names it.

Two versions of an alert are compared at every run, since no cluster reopens one or drops a note of its own accord. A close stays
unless the alert has escalated since. That version is loaded first, because a restore passes over an id that it knows.
