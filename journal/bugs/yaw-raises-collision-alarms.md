# A ship that only yaws raises false alarms of `collision`

- State: fixed
- Kind: rules
- Found by: an independent test of the rules' fixes
- Test: `EvidenceTest.aShipThatOnlyYawsIsNotTakenToTurn`

It came with [looking along turns](turning-ship-warned-late.md), which took half a yaw of 4° for one: 10 false alarms in two minutes among 20 pairs. A turn now counts from 20°. A smaller one is judged by the straight line, as it goes.
