# A restored track that was live at the backup no longer said that a supervisor had set its identity

- State: fixed
- Kind: reads
- Found by: an independent test of the operator's tools
- Test: `PlaybackTest.aRestoredTrackStillSaysThatItsIdentityWasCorrected`

A read by id or a search gives such a track as ended, and cleared its flags with that. `identity_corrected` now stays. The stored bytes always had it, so clusters
that are already restored get it too. It was run on real processes, with 0.9.0 beside it.
