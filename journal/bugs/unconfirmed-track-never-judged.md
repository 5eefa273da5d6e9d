# A track that stays unconfirmed is judged by no zone or watch list

- State: fixed
- Kind: rules
- Found by: a review of the promises
- Test: `EvidenceTest.aTrackThatStaysUnconfirmedIsJudgedOnceItCanBeNoPassingDouble`

Rules judged only live tracks, lest doubles raise alerts twice. An unconfirmed track is now judged once it has had ten updates over at least 30 s. A double that lasts so long has its own alerts until it is merged.
Time alone was not enough: in one of 60 seeds of the planted events, a stray double caught three reports in a minute and raised a second `enter`. See also [tracks that end sooner](track-that-ends-unconfirmed-is-not-judged.md).
