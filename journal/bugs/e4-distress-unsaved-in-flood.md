# In a plain JSON flood on three nodes that share one core, reports of distress go unconfirmed

- State: fixed
- Kind: distress
- Found by: the project's own floods
- Test: `FullCoreFloodTest`

Three floods of 0.6.0 left 12 of 630, 1 of 720 and 2 of 680 unconfirmed. Distress had several ways to be held up, and these are mended:

- In a body that was shed, it waited up to 800 ms for the whole body to be read. It is now submitted at once (`BusyGatewayTest`).
- It then waited behind its sender's flood at the worker. A batch of distress alone now goes first (`UrgentBatchesTest`).
- It was dropped if its sender had given up on the request (`BusyGatewayTest.distressIsStillSavedWhenItsSenderHasGivenUp`).
- Its request got 503 after [each takeover](e2-flood-goes-unanswered.md), or timed out on a [cold port](e7-cold-cluster-is-late.md).

The three floods were run again on a busy machine. With `--objects 6000 --more-objects --plain` on two cores, `--times 12` confirmed all in the last four runs, where 0.7.0 left 16 of 504.
`--times 40` confirmed all 458, in one run. [The runs](../overload.md#on-starved-nodes) have the earlier builds, which did worse.

**It stayed open for one core.** There `--objects 3000 --times 95 --plain` left 241 of 481 unconfirmed, against 439 of 453 on 0.7.0, and `--times 45` left 1 of 511. The nodes can then hardly
[receive the bytes](c4-json-swamps-event-loops.md), and distress lies among them. It was not traced how many of those were saved all the same. A reply confirms all lines or none, so distress in a
request of its own is confirmed more surely.

**Since the [gateway takes turns](c4-json-swamps-event-loops.md),** `--times 95` on one core left 0, 0 and 2 of about 560 unconfirmed, and `--times 45` left 14 and 0. Three runs of `--times 12` on two cores left none.
[The runs](../overload.md#the-gateway-takes-turns) have the builds that did worse. The losses come in a flood's first seconds. In the run that lost 14, hardly any request got a verdict for five seconds, and then the harbor's shard changed worker.
We guess that its step was that long, and that every shed body waited for it to tell its repeats. That was not traced. Past the rate at which a node can receive the bytes, distress inside large bodies cannot be found at all.

**With [one window for each sender](../one-queue-one-deadline.md#real-floods),** `--times 45` and the floods of objects left none unconfirmed, in five runs, and so did the old gateway beside them. `--times 95` left 0 and 0 while the machine was quick, and 18 and 70 of about 330 while it was slow; the old gateway left 1, 0, 63 and 68.
The loops then receive about 200 of the 270 bodies that come each second. No queue can mend that. It would take cheaper receiving, or a reply that may leave some lines in doubt.

**That guess was wrong:** the harbor's steps [grew past the router's patience](../refusing-on-a-full-core.md). With that mended, none is unconfirmed on a quiet core. What remained was [a core that is full without the flood](../refusing-on-a-full-core.md#the-floor),
where up to a third are. In the four such runs in which we counted the stored reports, every one had been saved all the same: 1,063 of 1,063, of which 138 were unconfirmed.

**[Mended for such a core](../refusing-on-a-full-core.md#when-the-usual-load-must-give-way-too).** Eight floods on quiet cores, two of them full without the flood, confirmed all 2,952. So did one on a busy core that was refusing 30% beforehand. A flood that the nodes [cannot receive](flood-beyond-what-nodes-receive.md) is still open.
