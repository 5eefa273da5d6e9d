# Without `cpa_m`, two jets that would pass 400 m apart at one height raised nothing

- State: fixed
- Kind: rules
- Found by: a review of the defaults
- Test: `EvidenceTest.anAircraftNeedsMoreRoomThanAShip`

The default was a ship's: 250 m at most, and 30 m from a hovering drone. An aircraft's is now 30 m and what it flies in 10 s, up to 1,200 m. Of two aircraft the slower counts,
or each landing would call those that wait beside the runway. So a hovering helicopter that is reported as an aircraft still has only 30 m. The figures have not been fitted to recorded traffic.
