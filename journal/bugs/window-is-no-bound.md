# Short of CPU, a gateway takes on more than its workers can refuse in time, and reports take up to 23 s

- State: fixed
- Kind: overload
- Found by: an independent test with plain senders
- Test: `SenderQueuesTest.untilTheWorkersAnswerAFloodGetsNoMoreThanItsWindow`, `SenderQueuesTest.onCrowdedCoresAFloodIsAnsweredWithinASecondAndKeepsTheWorkersBusy`

Three nodes shared three cores. Senders posted 130,000 reports a second, gave up after 1.5 s, and resent what was refused. The worst 10 s had a p99 of 11 and 23 s in two runs.

`Windows` freed a body's place after 600 ms, answered or not, so it limited least when answers were slowest. Its fixed part was also over 20,000 rows a gateway. So the workers did the refusing, after the sender had left.
The sender tried again, and the report was saved late in the end. That was one cause of [the late resends](resends-are-late-in-a-deep-shortage.md).

A place is now kept until the answer, and the window shrinks on crowded cores. The same senders then had a worst p99 of 0.4 s, with no attempt unanswered. [Refusing at the gate](../refusing-at-the-gate.md) has the design, what failed, and every run.
