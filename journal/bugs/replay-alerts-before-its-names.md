# An exercise's first alert could lack its ship's name

- State: fixed
- Kind: feeds
- Found by: the full tests, on busy cores
- Test: `FeedTest.aReplaysNamesComeBeforeItsReports`

The console's test of `demo` found an alert that named an MMSI, and never ARGO. A replay knows all its names at the start, but sent them beside its first reports, and an alert is named when it is read. The replay now sends them first.
That the alert's row [never learns the name](alert-never-learns-a-later-name.md) is still open.
