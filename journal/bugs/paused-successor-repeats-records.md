# A new stream repeated the records that a successor had shown just before it paused

- State: fixed
- Kind: reads
- Found by: a reading of the fix for another bug
- Test: `NewStreamTest.itRepeatsNothingThatASuccessorShowedBeforeItPausedAndThenLedOn`

A worker is cut off with records in flight. Its successor commits and shows them, and is paused before it has cut a record of its own. A stream that begins then asks the old worker, which truly says that it had not committed them.
When the successor woke and led on, the stream gave them again, so a track could go back in version. The simulation showed it on three seeds of four. It has not been seen on real nodes, where the pause must fall within a takeover.

**The cause.** A stream knew of [such a leader](../joining-a-stream.md#updates) only by a term with no record. A paused leader is excused, and keeps its term.

**The fix.** An epoch's first records say when its replica was elected, in an optional section of ten bytes. If that was before the stream began, or is not stated, the inherited records are passed over.

Having the successor resign after a pause would also have left a term unused. But it cannot tell a pause from a starved machine, which might then never get to work.
