# After a cluster had lost records, the next backup deleted the last copy of each name that had changed

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `BackupRunTest.aNameThatTheClusterHasLostOutranksTheOneBeforeIt`, `BackupRunTest.aLostNameStaysInThePastOnceTheClusterHearsAnother`

An aircraft's callsign changed, and a backup was made. The node came back from an older disk, and the next backup ran without a warning. A restore
played the flight back under the old callsign. `FormerNames` carried a name on only if the cluster had none under that key.

`LostNames` now merges the two accounts of each name and callsign by the times of their changes. The later name wins, and the other goes into the
identity's past, also if the cluster has heard a third since. Of two hulls, the one heard last wins. The result is listed after the cluster's table,
so a restore loads it last. The manifest's format is the same.

Comparing only the minutes in which the names were heard was ruled out. Two changes can share a minute, a third name would drop the second, and a
name from a fast clock would outrank its successor. A hull from a fast clock still does, until the cluster hears the new one at a later minute.
An identity's past keeps its limit of about twenty names.

Both tests failed before the fix. The case that showed it passes on real processes.
