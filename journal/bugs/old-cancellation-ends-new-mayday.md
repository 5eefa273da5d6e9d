# A stalled receiver's old cancellation ended a newer MAYDAY, and its old MAYDAY undid a cancellation

- State: fixed
- Kind: distress
- Found by: an independent test of the clients
- Test: `CallsTest.theListIsTheSameInWhateverOrderTheWordsCome`, `AisSignalsTest.anOldTextThatComesAfterANewOneChangesNothing`

Two receivers on one feed heard the same ships, and one link stalled for 48 s. Its backlog was dated truly. But [the fix for late calls](distress-in-backlog-refused-as-late.md)
then sent each craft's last signal in that batch as of now, which defeated the tracker's check of order. `Calls` also took any text as the newest.

Both now keep the time of a craft's last word across all links, and pass over an older one.
