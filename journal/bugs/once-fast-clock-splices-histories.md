# If clocks had ever been fast at a boot, a returning disk was joined unseen to another history, and saved observations vanished

- State: fixed
- Kind: data
- Found by: an independent test of disks and clocks
- Test: `RewindSimulationTest.twoHistoriesAreNeverTakenForOne`, `ReturningDiskTest.aNewerDiskThatComesBackAfterAllWentBackInTimeIsKeptAndTakesNothingAway`

**How it showed.** All disks went back to snapshots, and one node later got its newer disk back. Reads gave 200 without a quarter of what had been saved since, and `status` was clean.

**The cause.** An era came from the clock, or from the disk if that was ahead. Two boots from one snapshot then used the same terms. The clock also decided which of two histories won.

**The fix** asks no clock, and changes nothing on disk.

| question | answer | where |
| --- | --- | --- |
| What keeps terms apart? | Whoever would write an era's first entry draws the era at random, among about two million. | `Eras.draw` |
| What shows two histories? | Reports list a log's eras. Within one history, the longer log has every era in which the other has committed. | `Lineage` |
| Which goes on? | The one that most members are running. Then one whose running replica has outlived the other with no vouch. Then the one on most disks. Else the operator chooses. | `Histories` |
| How does the other give way? | Its term spreads, so the next leader draws an era above it. It is then an older log like any other, and its files are kept. | `VoteGate` |
| What of a node that slept, and passes no gate? | Nobody backs or follows an unknown era before seeing its lineage. | `Vetting` |

The candidate draws, not the gate, since any disk's term can spread through a fence. It canvasses again after the draw, because the fence relies on a majority being in the term before.
Making the returning replica lower its term would have needed every rule that compares terms to be checked again.

**What the simulation found** before any real run. It rewinds logs of three and five to snapshots or to nothing, moves them, and boots them with clocks up to a century off.

- A replica that was far behind copied its checkpoint from the disk that had just returned. A copy must now be of the leader's era, or come from the leader.
- A disk that was swapped with no reboot went further than the mark, and so passed for current. The mark's era must now be in the log.
- A healthy leader stopped its node over an uncommitted tail, since the returning disk's term looked like a vouch. A tail that no checkpoint covers is now copied to `abandoned/` with no stop.

**What it costs.** The first election of an era takes one more canvass, about 0.1 s. A returning disk with higher terms costs one election, and may count as a vouch, which gives tracks new ids.
Two boots from one snapshot draw the same era about once in two million. Until `finalize`, eras follow a clock that is ahead of the disk, since 0.12.0 knows no other order,
which [left a gap](same-boot-second-before-finalize.md).
