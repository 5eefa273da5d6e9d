# After an outage, playback can say that a craft was shown in a box before any screen had it there

- State: open
- Kind: reads
- Found by: the audit
- Test: none yet. The audit's `playback` judge found it after `--faults kill-all`, with aircraft that crossed the box's edge while the nodes were down.

Seven aircraft had a `shown` that began inside the outage or just after it, 5 to 16 s before the time of the first update that put them in the box. In the two that were looked at,
it began at a point of the trail that no update had, presumably one from a report that was saved late. So the trail is plausible, but `shown` is not what the screens had.
By a reading of the code it is old: `Presence` dates an entry into the box by its report. Holding that up by the stalls, as `Chunk.heldUpBy` does for phases, should mend it.
