# If a bug makes the tracker fail, sound tracks end and saved observations go to throw-away tracks

- State: fixed
- Kind: picture
- Found by: a reading of the guarantees
- Test: `QuarantineTest.aTransferThatTheTrackerFailsOnLosesNoObservationAndNoTrackGoesInSilence`, `SieveTest`

A failure on a transfer ended all its tracks, and applied each of its observations to a track that ended at once. A failure with no input ended all the
shard's tracks. No input that makes the tracker fail is known, so the tests plant one.

`Sieve` now finds the items at fault by trying halves of them. The tracker gets the rest of a transfer as a bare parcel, without the notes on its
tracks, and the rest of a shard's tracks live on (`oneTrackThatNoTrackerCanRestoreEndsAlone`).

Items that failed only together, such as two tracks that the tracker cannot compare, still took all the others with them: each half passed, and their
union did not. The sieve then makes a second pass, in which each trial also has all that has passed so far. Of such a pair only the later is given up.

What cannot be mended: the item that the tracker fails on cannot be tracked. It is still saved and listed. Each pass has 48 trials, which is enough for
one fault among a full worker's tracks. With more faults, the items still in doubt after that are given up. Each trial stalls the shard for a restore, so
searching on would cost the picture more than new ids do.
