# An aircraft that descends into another gets 15 s of warning, whatever `tcpa_s` is

- State: fixed
- Kind: rules
- Found by: an independent test of the watch's work
- Test: `EvidenceTest.aircraftAreComparedAtTheHeightsAtWhichTheyWillPass`

Present altitudes were compared. `Climb` now fits a line to a track's latest ones, and a pair is compared for the time in which it will be within `cpa_m`. A slope that noise can explain counts as none.
An aircraft that will level off above another can now raise an alarm. The rate is unknown for a few updates after a handoff, so heights end an alert only after 30 s.
