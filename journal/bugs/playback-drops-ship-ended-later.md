# Playback dropped a ship that had been on the screen, once its track had ended

- State: fixed
- Kind: reads
- Found by: an independent record of what clients received
- Test: `PlaybackTest.everyMomentIsAsItWasShownWhateverTheSpanTheBoxAndTheStep`

An update that ends or hides a track keeps the time of its last report, and a minute kept only each track's last update. So nothing said when a track
had left the screen, and playback guessed.

A minute now notes each change of a track's status or emergency as a `Phase`, with its time. Each shard also tells when a track's points were inside
the box and when outside, looking 3 km beyond it. `Presence` joins both into the times in which the track was shown there. A track is listed if
one of those touches the span, and its fields are those of the span's end.

The first try joined a shard's equal phases across any gap, which hid what another shard had seen meanwhile. They are now joined only across 35 s.
Still unseen are a track that goes to another shard and back within that time, and one that stays on the screen in silence for over 11 minutes, or 32
in distress, as in a long outage of all sensors.

Blocks of history have version 3, with one more byte for most tracks. A worker reads one more column of each update. A small box reads the blocks
within 3 km. Earlier minutes have no phases, so theirs follow from the last update, as before.
