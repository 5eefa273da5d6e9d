# With some seeds, or beside other work, `faults whole-brief` leaves more than its 1% of timely reports unsaved

- State: open
- Kind: overload
- Found by: the project's own floods, and a review of its records
- Test: none, since it takes real processes. Its model, `ShortfallsUnderLoadTest.aSuccessorWhoseFirstStepsAreLongTakesAFlush`, now passes

Alone on a quiet machine, the case passes five runs of five, and with two new seeds of three. Seed 22 failed two runs of three, with 3.9 and 2.5%. See [the runs](../passing-queues.md#the-runs-since).
An earlier build failed eight runs of nine beside a second cluster, with up to 16%.

The nodes' two cores are full while the coast is found, and again at the kill. In the traced failure, a successor whose rows waited 1.4 s became strained in its fifth second, and threw 164,000 away.
Slow steps or slow delivery had ended its respite; the trace does not say which. The test is a model of long steps. It lost 187,000 rows at first, and under 1% since [a successor's first pace foretells nothing](../impatient-senders.md#needless-refusals). The real case was not run again.

**Tried:** a respite that ends only once a quarter of its rows are overdue, and in which slow delivery shortens the wait. With seed 22 on a quiet machine it left 0.73, 0.00 and 0.63% unsaved. Its parent, in turn with it, left 0.78, 1.40 and 0.00%,
and the host withheld CPU in the first two of those. That shows no gain, and the test still lost 11,000 rows, so it was left out.
