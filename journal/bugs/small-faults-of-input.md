# Names that were not UTF-8 were saved altered, and some odd requests got 500 or an empty error

- State: fixed
- Kind: access
- Found by: an independent stress test
- Test: `IngestTest.binaryTextThatIsNotUtf8IsRefusedAndNotAltered`, `GreedyClientsTest.anOddHeadGetsAnErrorThatNamesItsFault`, `StandardsTest.aBadNameIsRefusedWithItsPlaceAndNothingIsSaved`

| request | what happened, and why | now |
| --- | --- | --- |
| A binary row with a sensor or identity in Latin-1 | It was saved with U+FFFD, which the decoder put in and the rules allow. | The decoder puts in a character that no rule allows. The row is `invalid`. |
| A path of 7,000 parts | 500. A pattern with a repeated group overflowed the stack. | The pattern is bounded. 404. |
| An address or headers over the limit | 414 or 431 with no body, which is Vert.x's default. | The error names the limit. |
| A ship's length of 400 digits | 500. Jackson refused to make it a double. | 400. |
