# A saved distress report raises no alarm if it is late, or comes from a second receiver

- State: fixed
- Kind: distress
- Found by: independent tests of the record and of the clients
- Test: `AnyReportInDistressTest.raisesOneAlarmThatHolds`

Reports with `emergency` were answered as saved and listed on the right track, which never showed it. It was enough to be 2.5 s late.

The emergency reached a track only through `Changes.describe`, which runs when a report's position moves the track. Echoes, late and
relayed fixes, coarse plots and a fast camera's extra frames all skip that. A relayed fix of a neighbour's track went to a track that ended at once.

`Changes.apply`, which every report passes, now gives it to `Distress`, and `Lifecycle` shows the track in the same step. A relayed call is
forwarded to the owner. A call whose old or rounded position fits no track goes to its ship's, if it lies within a mile or in the wake.
A full worker still starts a track for distress.

The time of the last signal is in the track's memo, so a takeover or a handoff does not change how long the alarm holds. That costs a track in
distress its full covariance in the row, as it does a corrected one. Rows of earlier releases read as before.
