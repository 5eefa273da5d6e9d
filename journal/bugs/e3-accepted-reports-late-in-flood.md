# In a large flood on nodes that share one core, accepted reports take over 3 s to reach readers

- State: open
- Kind: overload
- Found by: the project's own floods, and a review of its records
- Test: `ShortfallsUnderLoadTest.aFloodThatMeetsLongPausesSavesNothingLate`

Most of the time went to [cold code](e7-cold-cluster-is-late.md), and to [long steps and elections](e2-flood-goes-unanswered.md). Admission also heeds more now:

- After two slow steps in a row, a row's wait must leave room for two more.
- A worker whose node is 2 s behind with publishing takes only distress. It used to take a step's rows every half second (`OverloadTest.nothingButDistressIsAcceptedWhileItCouldNotBePublishedInTime`).
- A strained worker gives way to the views and to [compression](e1-gzip-streams-lag-in-flood.md).

On two busy cores the stream's p99 in a flood of objects is now about 2 s, and that of views 3 to 4 s. On one it is still several times that. [The runs](../overload.md#on-starved-nodes) have each.
Why views are a second or two behind the stream was not traced.

To see it alone, run `harbor-watch flood --data DIR --objects 3000 --times 95 --plain`, with three nodes on one core.

Since the [gateway takes turns](c4-json-swamps-event-loops.md), five floods on one core had a p99 of 2.2 to 3.2 s on the stream, and 1.4 to 6.8 s in views. [The runs](../overload.md#the-gateway-takes-turns) have each.
`harbor-watch faults overload-both` still fails: in one run on six cores of its own, p99 was 3.6 s, and 5.0 s in the worst ten seconds. That was not traced.

**Since [those requests are answered](../refusing-on-a-full-core.md),** the largest flood has a p99 of 2.3 to 3.0 s on a quiet core, where 0.9.0 has 13 to 15 s. What remained was [a core that is full without the flood](../refusing-on-a-full-core.md#the-floor).
Requests then time out, and a node cannot tell a plain client's retry from a report that its sensor held back for 5 s, which it must take. A client that names a [deadline](../deadlines.md) bounds that.

**[Mended for such a core](../refusing-on-a-full-core.md#when-the-usual-load-must-give-way-too).** With 15,000 objects on one quiet core, the p99 was 1.5 and 1.6 s on the stream, and 1.6 and 2.6 s in views. `--objects 3000 --times 95` had 2.0 to 2.2 s in both, on new nodes. A flood that the nodes [cannot receive](flood-beyond-what-nodes-receive.md) is still open.

This stays open too: of two later runs of that flood on a busy machine, one had a p99 of 16 s, probably after a collection had started elections. The model has no sockets, readers or cold code.

`overload-both` is now traced: overdue reviews made steps of 2 s, and transfers waited up to 3 s. Reviews now [stop after 300 ms](../passing-queues.md). Its worst 10 s were 5.5 and 2.4 s before, and 2.6 and 4.2 s after, so that is no proven cure.
One more flood of 95 times on one core had a p99 of 2.2 s, and saved all distress. The test models a flood that meets long collections.
