# After a harmless vouch, a silent casualty or a ship at anchor is missing from playback

- State: fixed
- Kind: distress
- Found by: an independent test of the fix for rewound shards
- Test: `RepairTest.aVouchRenumbersAShipUnderWayButNeitherACasualtyNorAShipAtRest`

[That fix](a2-rewind-repeats-transfers.md) merged every track into a new id, and playback lists an id only from its first report. No release had this.

A track in distress now keeps its id, with a raised version. So does one at rest, unless another shard proves that records were lost.

**The cost.** If the lost records had ended such a track, it comes back, as all did before. After a proven loss, a silent ship at rest is still out of
playback until its next report. Having playback follow a merge to the old id's last point would cure both, and was not tried.
