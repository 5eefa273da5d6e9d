# A new shard stalled with two of three nodes up, if one was paused as it began

- State: fixed
- Kind: stalls
- Found by: an independent test of disks and clocks
- Test: `CalmLogTest.aFounderThatWasPausedAsTheOthersBeganJoinsThoughTheirLeaderHasDied`

A blank replica had to hear that all the others were blank. Two could do so and elect a leader before the third had. Once that leader died, the third had one witness, which is too few.

Founders now tell each other whose runs they met while they were blank, and none joins until all have met all (`Founders`). Any that has joined can then admit the rest.
Seven storage tests had waited for the founding to end before their faults, and no longer do.

Admitting whoever was heard blank would not be safe: one peer's report may be older than another's wipe. Waiting for every founder's vote would stall a log whose founder dies just before the election.

**What it costs.** One more round of reports, 0.1 s, as a log is founded.
