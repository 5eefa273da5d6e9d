# AIS sentences with no line ends between them are dropped in silence

- State: fixed
- Kind: feeds
- Found by: an independent test of the formats
- Test: `AsSavedTest.sentencesNeedNoLineEnds`

All after the first checksum was taken for a logger's suffix. The line reader now ends a line where a sentence or a tag block follows a checksum, so
the 16 KiB limit and a live connection are covered too. Sentences with other text between them are counted as lost.
