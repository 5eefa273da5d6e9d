# Three new nodes that share one core delay or refuse their first reports

- State: fixed
- Kind: overload
- Found by: the outside audit
- Test: `ImpatientSenderTest.whatWaitedForAnotherWorkerHasOnlyTheRestOfItsTime`

On a busy machine, three new nodes on two cores refused most of an ordinary 12,000 reports a second, and had an eighth of the ships on the screen after 15 s. There were three causes.

- **The client port was never rehearsed.** Under load the compiler's thread got a thirtieth of the cores, so the code stayed in the interpreter. A node now posts a thousand requests to
  servers of its own before it is ready (`IngestRehearsalTest`).
- **The optimising compiler ran on nodes with two thirds of a core.** Without it, the same flood had 20,000 a second saved in place of 900, and 98% of ships on the screen in place of 15%. It is now off below
  three quarters of a core (`NodeProcessTest`). That lowers such nodes' top rate, which was not measured.
- **Without that compiler the JVM keeps only 48 MB for code,** and collects to throw away what has not run lately. So it threw away what had been rehearsed. With the usual 240 MB,
  the interpreter on the event loops fell from 10% of all CPU to 2%. No node ages its code any more.

On two cores the first ten seconds now refuse nothing, and their worst second had a p99 of 0.2 to 1.4 s. On one busy core most of 6,000 a second are still refused, and some seconds have a p99 of 6 s.
Heartbeats, views and the logs' writers alone take a third of that core. [The runs](../overload.md#on-starved-nodes) have more.

The views and the sending of streams are still not rehearsed. A node that is started by `harbor-watch node` keeps the optimising compiler. A new cluster at 400,000 a second was not run again.

At an ordinary 6,000 reports a second, three such nodes took 84% of their core, much of it for the fixed cost of 240 commits a second. Crowded nodes now commit every 100 ms (`NodeFileTest.aCrowdedNodeCommitsLessOften`), which adds about 50 ms
to p99 on two cores. With 50 ms, floods on one core did much worse. In six runs on a core of their own, the first ten seconds then refused nothing, at a p99 of 0.35 s at worst. But those nodes had more cores until they were ready,
and 0.8.0 also refused nothing on a core of its own. A busy core was not tried again.

A new cluster now also heeds the lag of its other nodes (`ShortOfTimeTest.aNewClusterAcceptsNoMoreThanAColdNodeCanPublishAndAllOnceThatIsWarm`). That is our guess at why twelve new nodes on 32 cores had a p99 of 7.4 and 3.8 s in their first minute, which was not run again.
Of five [smaller cold starts](../one-queue-one-deadline.md#a-cold-cluster) on a busy machine, two broke the promise, each with a stall of 4 s. So did one of two on 0.9.0.

**The stall was [traced](../cold-nodes.md).** No shard stalled: reports waited in the client, or for a worker that then redirected them, and were saved however late. Each such wait now counts against a deadline.
Twelve new nodes then had a p99 of 0.5 to 0.6 s. Four on three cores had 1.4 to 2.0 s in their worst 10 s, and three of two cores at 400,000 a second 2.1 to 2.3 s.

A cold cluster still refuses, truly, what it cannot publish in time: up to 40% of the first 10 s in that last case. A checker that has one core, and needs more, still measures 2.6 to 7.4 s.
Three nodes on one core were not run again.
