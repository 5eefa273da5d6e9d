# Short of CPU, a gateway takes on more than its workers can refuse in time, and reports take up to 23 s

- State: open
- Kind: overload
- Found by: an independent test with plain senders
- Test: `SenderQueuesTest.untilTheWorkersAnswerAFloodGetsNoMoreThanItsWindow`

Three nodes shared three cores. Senders posted 130,000 reports a second, gave up after 1.5 s, and resent what was refused. The worst 10 s had a p99 of 11 and 23 s in two runs.

`Windows` frees a body's place after 600 ms, answered or not, so it limits least when answers are slowest. Its fixed part is also over 20,000 rows a gateway. So the workers do the refusing, after the sender has left.
The sender tries again, and the report is saved late in the end. That is one cause of [the late resends](resends-are-late-in-a-deep-shortage.md).

A trial that kept the place until the answer had a p99 of 1.1 s, but on a quieter host. It is not in the product. A fix must still let a sender's other reports pass a shard that gives no answer.
