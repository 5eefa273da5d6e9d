# A replica that had lost a segment of observations answered without it

- State: fixed
- Kind: data
- Found by: an independent test of the logs
- Test: `KeptObservationsTest.aReplicaThatHasLostASegmentKnowsItAtItsStartAndAnswersNothingWithoutIt`

A replica listed whatever segments its store had, and took a missing lane for expiry. That hid the loss in `manifest-bit-loses-observations`.

The checkpoint now lists the segments. One that is missing at a start, or on a read, marks the store as damaged. Another replica answers, and a peer's
copy replaces the store.

Segments also expire after the checkpoint, so a list alone would find damage after any crash. Expiry therefore writes a mark, and the store deletes the
files only after its next flush. Their room is thus freed one checkpoint later.

Earlier checkpoints have no list. A hole between their segments shows in the chain of times, and may be on every replica, so it is reported as a gap.
