# Playback lacks the oldest names of the most renamed craft once the cluster has about 150,000 former names

- State: open
- Kind: reads
- Found by: a review of the fix for former names
- Test: `NameWriterTest.norItself`

The registry has room for 10,000 [pages](playback-forgets-old-names.md). Whoever has most loses the oldest, and is nameless in that time. All former
names are also the first to go when the table of names is full. Playback then shows the identity, and [never another time's name](forgotten-name-gives-a-later-one.md).
A cure needs the pages in the archive, and each read of the past to fetch them. That was not tried.
