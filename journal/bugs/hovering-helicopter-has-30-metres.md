# `collision` lets an aircraft pass as close as 30 m to a hovering helicopter

- State: open
- Kind: rules
- Found by: a review of the records
- Test: none, since the rule cannot yet tell it from an aircraft that waits by a runway, for which `EvidenceTest.anAircraftNeedsMoreRoomThanAShip` asks that there be no alert

This is what is left of [the aircraft that had a harbor's limits](aircraft-have-a-harbors-limits.md). Of two aircraft the slower sets the limit, or each landing would call those that wait beside the runway.
A fix must tell hovering from standing on the ground. None has been tried.
