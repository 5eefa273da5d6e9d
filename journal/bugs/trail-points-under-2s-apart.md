# A trail had points under 2 s apart at the turn of each minute

- State: fixed
- Kind: reads
- Found by: an independent record of what clients received
- Test: `HistoryTest.pointsAreAsFarApartAtTheTurnOfAMinuteAsWithinIt`

Each minute ended with a track's newest position, due or not, and the next began with its first report.

A track that goes on into the next minute now takes its last kept point along, and its last position in the old minute is no point unless it was due.

Thinning on each read was the first plan. It would have changed trails that earlier releases stored, and playback of a box would not have agreed with the
trail at its edges. Records have version 4, with the same layout, so that a replay of earlier ones gives the minutes that they gave before.

Points where a track [changes shard or falls silent](trail-point-too-soon-at-handoff.md) were spaced later, and that is done on each read.
