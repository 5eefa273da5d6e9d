# If a bug makes the tracker fail, sound tracks end and saved observations go to throw-away tracks

- State: fixed
- Kind: picture
- Found by: a reading of the guarantees
- Test: `QuarantineTest.aTransferThatTheTrackerFailsOnLosesNoObservationAndNoTrackGoesInSilence`

A failure on a transfer ended all its tracks, and applied each of its observations to a track that ended at once. A failure with no input ended all the
shard's tracks. No input that makes the tracker fail is known, so the tests plant one.

`Sieve` now finds the items at fault by trying halves of them. The tracker gets the rest of a transfer as a bare parcel, without the notes on its
tracks, and the rest of a shard's tracks live on (`oneTrackThatNoTrackerCanRestoreEndsAlone`).

What cannot be mended: the item that the tracker fails on cannot be tracked. It is still saved and listed. If items fail only together, or over 48 trials
are needed, those in doubt are given up as before. The trials can stall the shard for as many restores.
