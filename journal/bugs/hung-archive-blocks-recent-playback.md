# While the archive hung, the reads that waited for it left no room for playback of the last minute

- State: fixed
- Kind: reads
- Found by: an independent test of the archive
- Test: `ObjectStoreTest.onlyTwoReadsGoOnWaitingForAStoreThatHangs`

Each held one of eight permits for 30 s. Only two reads now wait over 2 s for the first answer, and meanwhile the others get 503 at once. Letting each of those wait 2 s still refused a quarter of recent playbacks. A short timeout for all would make a slow store unreadable.
