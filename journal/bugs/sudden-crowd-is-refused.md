# A sudden harbor of 20,000 has nearly half its reports refused

- State: open
- Kind: overload
- Found by: a review of the records
- Test: none yet

See [the tracker in a crowd](../tracker-in-a-crowd.md). Splitting its cell sooner has not been tried.
