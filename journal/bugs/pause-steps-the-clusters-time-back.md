# When paused nodes woke, the cluster's time could jump back by the length of the pause

- State: fixed
- Kind: distress
- Found by: an independent record of what clients received
- Test: `ClusterClockTest.wordsFromBeforeAPauseThatAreOvertakenTurnNothingBack`, `ClusterClockTest.onePeersTimeAndABacklogDoNotOverruleClocksThatAgree` and `ClusterClockTest.aNodeThatHearsEverythingLaterAndLaterKeepsItsTime`

Three nodes of seven were paused for 38 s. At three of six wakes a node's time stepped back by over 30 s for a second or two, and once it spread to all seven. Timely signals of distress were then refused as `future`. No clock was wrong.

**The causes.** A heartbeat that another had overtaken passed for a clock that was set back. The posts that had waited through the pause seemed to bear that out, and one such peer was enough to overrule the median.
Heartbeats that stayed late for 10 s were believed in the same way.

**The fix.** A heartbeat can only show that its sender's clock is at least so far on. A node that seems behind is asked for its time, and the answer lies between the question and its arrival. Only that sets a clock back, beyond 5 ms of drift in 10 s.
A node that has a time gives it up only for the median, or for an earlier time that most nodes hold.

**What we did not choose.** Ordering heartbeats by their number mends the overtaking, but not a delay that lasts. Sending the monotonic clock along fails when a virtual machine is suspended.

**The cost.** A clock that is set back is believed one beat and a round trip later.

**What failed.** 0.14.0 does not answer the question. We took that for safe, since a newer node then counts elapsed time. But an independent test put all clocks right amid an upgrade, and the newer node refused timely reports as `late` for good.
A node that does not answer is now sent an echo, and its next heartbeat serves as the answer (`GossipTest.clocksThatArePutRightAreFollowedAlsoBesideNodesThatDoNotTellTheirTime`).
