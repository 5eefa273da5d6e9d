# After two alerts are merged, a second note with the same words is confirmed and dropped

- State: fixed
- Kind: data
- Found by: an independent check of a record of clients' requests
- Test: `DistressSignalsTest.soAreThoseOfANoteThatCameWithAMergedAlert`

An inherited note had no version, so the second passed for a resend. It now has that of the merge.
