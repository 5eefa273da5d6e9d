# Search listed tracks as `merged` that were never on a screen

- State: fixed
- Kind: reads
- Found by: an independent test of a vouch
- Test: `HistoryTest.aPlotThatWasNeverShownIsNotFoundThoughItChangedShardOrWasMerged`

History keeps every merged track, since its reports count for the survivor. Search took them all for tracks that had left the screens. A vouch merges each of a shard's
plots and hidden tracks into a new id, which made it plain, but any merged plot would do.

They are now left out, also from history that is already stored, and no longer use up a search's 20,000. A whole id still finds one. The vouch was not run again.
