# A cancellation with no `time` that the network holds up can end a later call

- State: unavoidable
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `DistressSignalsTest.aLateCopyOfAnUndatedCancellationEndsNoNewCall`

Nothing in such a request shows how long it was on its way. A ship that calls, cancels and calls again, with the cancellation held up, gives the same bytes at the same moments as one that calls twice and then cancels.
Only requiring `time` would cure it, which would refuse senders that the interface allows. Feeds always state it. The alert stays open until an officer closes it.

The likeliest form is now safe: a sender gets no answer, tries another node, and its first attempt arrives after a new call. Within two minutes of its sensor's last cancellation, an undated one ends no alarm, leaves a note, and is answered `ambiguous`.
The cost is that such a sender cannot cancel two calls of one craft in that time.
