# A nameless track that a supervisor ended comes back after a takeover

- State: fixed
- Kind: picture
- Found by: an independent test of the record
- Test: `CorrectionsTest.aRemovedNamelessTrackStaysAwayThroughASilenceOrAnOutage`

The suppressed track that takes its reports counted as never having been live. So it passed for a stray plot, and ended after 8 s of silence or any
long outage, and the correction went with it.

It now counts as proven, and lives as long as the track that it stands for would. After an outage of over 30 s among close neighbours that one ends too,
since it cannot be told from them, and then the object does come back.
