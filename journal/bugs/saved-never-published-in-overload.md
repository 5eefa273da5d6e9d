# A checker that was held up for 100 s reported saved observations as lost

- State: fixed
- Kind: tests
- Found by: a run of `faults overload-both`
- Test: `JudgeTest.keepsAnAccountOpenUntilItsAnswerHasCome`, `JudgeTest.callsAnObservationThatIsListedMinutesLaterLateAndNotLost`

A void run on busy cores said 90 times that a saved report was never published, and dated its examples at 0.00 s. Their `seq` shows that they were sent much later.

The checker closed each report's account after 100 s. That run's answers took 107 s, since the checker itself was starved. An answer that found no account made a new one, with no time of sending and no record of the streams that had listed it.

An account now stays open until the run ends while its answer, or a stream that owes it, is still to come.

To show it on real processes, we froze the checker of `faults calm --objects 6000` for 103 s. It then reported 20,718 losses, with examples at 0.00 s. Waiting only for answers left 10, each listed just after its account had closed. With the fix there were none.
