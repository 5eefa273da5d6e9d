# After a power cut of all nodes, service takes about 8 s to return, and longer on few cores

- State: open
- Kind: stalls
- Found by: the outside audit
- Test: `FaultSuiteTest.serviceReturnsWithinThreeSecondsOfAPowerCut`

**How it shows.** In 0.14.0 the picture at the brief's size stands still for 7.7 s on eight cores, and the nodes are ready after 8.9 s. The aim is 4 s.
[The backlog is saved](../backlog-after-an-outage.md), and that entry says where the time goes. The rest of this file is of earlier releases.

On separate machines, 0.2.0 and 0.3.0 took 14 to 20 s, with the machines' own start. The audit leaves 28 s out after such a cut.
We killed three nodes with six shards and 3,000 ships, cleared their marks as a reboot does, and started them on three cores of a very busy machine. Until a batch was saved on all shards:

| | s |
| --- | --- |
| After `precompile` | 14.4, 13.5, 16.1 |
| Without it | 27.2, 24.5, 19.7 |

**The cause.** We found no long timer. In the run of 16.1 s, the processes took 6 s to start and hear each other, and the controller's log was open after 9. The shards' logs then opened one after another, up to 1.2 s apart,
since a node starts its replicas in turn, and the rehearsal competes for its core. No shard serves until it has heard from every other, so all wait for the last.

**What was tried.** A node now opens its replicas side by side (`LocalReplicasTest.aReplicaThatIsSlowToOpenHoldsUpNoOther`). An independent test on three cores of a very busy machine could show no gain:
service returned in 11.6 to 18.0 s in three runs, against 14.8 and 17.1 s before. Nothing was lost in any.

**With two cores for each node** on a quiet machine, and no `precompile`, a batch for 60 cells was saved 9.1, 5.1, 5.2, 5.2, 4.7 and 4.5 s after the processes were started.

**With three nodes on three cores** of a busy machine, and no `precompile`, it took 13.8, 14.0 and 13.7 s. In the last run the nodes heard each other after about 8.5 s, all seven logs opened within one second
of each other by 11 s, and so did the port. The rehearsal begins only then, so it no longer holds up a replica.

**The port's rehearsal** then went on for up to 20 s, beside the senders that had waited, and kept the node from being ready. It now ends when they come
(`WarmUpTest.thePortsRehearsalGivesWayOnlyToSendersThatWaitedThroughAnOutage`), so such a node meets its next flood with a port that only real traffic has warmed.
In `faults reboot-all --objects 3000` on three cores, all nodes were ready after 15.6 and 16.2 s, against 30.6 to 35.8 s in four runs before. The longest stall did not change: 15.7 and 18.2 s, against 13.0 to 21.2 s.
With no rehearsal at all it was 13.7 and 15.0 s.

**Why it is open.** Three fifths of the stall is the start of a JVM, and the last 2.5 s are the first request on cold code. No timer is left to shorten.
