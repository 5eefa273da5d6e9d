# A snapshot that took over 1.5 s to arrive was thrown away, so a new view could lack a shard for good

- State: fixed
- Kind: stalls
- Found by: reading the code, in an independent test of the replicas
- Test: `AreaViewTest.aSnapshotThatIsOlderThanTheTailFillsANewAreaAtTheFirstAttempt`

The commits that pass a snapshot must be applied again after it, and came from the `Tail`, which keeps 1.5 s. An older snapshot was fetched again, and took as long. One run sent 8.5 MB for a snapshot of 1.3.

Now `Filling` keeps the commits from the moment that it asks. Reading them back from the log would have stopped the open views meanwhile.
