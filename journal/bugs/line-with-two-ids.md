# A line that gave `seq` or `sensor` twice was known by the first to a busy gateway, and saved under the last

- State: fixed
- Kind: data
- Found by: a review of the journal
- Test: `ObservationReaderTest.aLineThatGivesItsIdTwiceIsRefused`

So a repeat of it could be refused as `overload`. Such a line is now `invalid`.
