# A gzip file that is cut short gives nothing

- State: fixed
- Kind: feeds
- Found by: an independent test of the formats
- Test: `AsSavedTest.aCutArchiveGivesWhatItHasAndSaysSo`

The exception at the cut discarded what had been read. It now ends the input, and is counted as damage.
