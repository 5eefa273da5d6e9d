# A late voyage message lost its IMO number, or replaced a destination that had been repeated since

- State: fixed
- Kind: feeds
- Found by: an independent record of requests
- Test: `NameWriterTest.aLateVoyageGivesOnlyWhatNothingNewerHasStated`

A voyage had one time. So an older message was skipped whole, and the repeat of a lone destination was not noted. An older one now gives the number and the draught that are lacking, and the repeats of a lone ETA or destination have times of their own.
