# After a shard has lost records, a resent report can be applied twice if the shard that took over its cell is silent for 2 s

- State: fixed
- Kind: data
- Found by: the cluster simulation
- Test: `ClusterSimulationTest.appliesNothingTwiceThoughACellsOwnerIsSilentAfterARewind`, `waitsForASilentShardAfterARewind`

The rewound shard had forgotten giving the cell away, and stopped waiting for the others' maps after 2 s. With their answers lost for 8 s, most seeds
applied a report twice.

Waiting for every shard after every outage would let one dead shard stop all others. So a worker now waits without limit only where records can have
been lost:

| sign | what it waits for |
| --- | --- |
| Its log is blank, or its term is in a new era that a vouch began | Every shard's answer, and then the maps of one moment. |
| Another shard recalls a transfer that it has forgotten | The same. |
| Its machine rebooted during the outage, so all the disks may be old | Every shard's answer. |
| The controller gives one of its cells to another shard | That shard's answer. |

The first two are a `Doubt`, which every record repeats until it is settled, so a handover does not end the wait. Requests go back to their routers
meanwhile, and get 503. The worker also claims no cell that the controller gives to another, or the controller would send that cell's reports to it.

**A wrong guess.** We first left out the reboot, and trusted the other shards to tell. A tester then booted three of four nodes from old disks, with no
vouch, and the only witness had no worker for 10 s.

**The cost.** After a power cut, a vouch or a wipe, a shard saves nothing until every shard has a worker. The node logs `awaits-shards`. No way round that
is safe: a shard on old disks sees just what a sound one sees, and only the silent shard knows better. After a kill, a pause or a cut it waits only if it had got a cell from the dead
shard so lately that the controller does not know.
A shard that is added while another is dead gets no cells until that returns.

**What is left.** The reboot is known from the missing mark. If the nodes on old disks are restarted once more while they wait, they have marks, and wait
only for the shards that the controller names.
