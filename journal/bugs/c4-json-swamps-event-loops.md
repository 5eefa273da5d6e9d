# Plain JSON at many times capacity can swamp three nodes that share one core

- State: fixed
- Kind: overload
- Found by: the project's own floods, and a review of its records
- Test: `FloodedGatewayTest.theDistressInLargeBodiesIsSavedHoweverLongTheyWaitAndTheyHoldUpNoSmallOne`, `SenderQueuesTest`

Every body is received and skimmed on the loops that also serve streams. The first cause was [cold code](e7-cold-cluster-is-late.md). After that was mended, a flood of 540,000 reports a second
could still stop three nodes on one core until 20 s after it had ended.

**The cause.** Receiving that flood takes about a third of the core, which is just what twelve loops get among 35 busy threads. Once they fell behind, the sender opened a connection for each request, over
3,000 in ten seconds. The loops served all at once, so none finished within its timeout, and each was sent again. Streams and small requests waited for turns of several seconds.
Meanwhile a quarter of the core went on reading and routing 65,000 rows a second that the workers then refused.

**The fix.**

- A loop begins two large bodies in each turn, for each sender in turn. The others stay in their sockets. Behind a wait of 300 ms the newest go first, and after 2 s a body gets 503 unread.
- A sender whose bodies queue up is read only in spare time. Its reading rests ten times as long as it has waited for a core, but always gets 0.5% of one.
- The skim goes over a line once, and not twice.

[Windows](../one-queue-one-deadline.md) have since replaced the first two.

**What failed.** Pacing the reading alone still collapsed in two runs of two. So did the cheaper skim on top of that, with four loops and with eight. Draining a refused body was not built:
by the profile it saves half, which the sender's retry takes back.

**What it costs.** Distress in a body that got 503 was not seen, so that refusal [was taken out again](large-body-refused-with-its-distress.md). What is left of the bug is in [E4](e4-distress-unsaved-in-flood.md), [E2](e2-flood-goes-unanswered.md) and
[E3](e3-accepted-reports-late-in-flood.md). [The runs](../overload.md#the-gateway-takes-turns) have the figures. A small request's wait was tested on one real server, and not timed in those floods.
