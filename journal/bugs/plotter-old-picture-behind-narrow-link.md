# Behind a narrow link, `nmea` and `asterix` send an ever older picture

- State: fixed
- Kind: feeds
- Found by: an independent test of the clients
- Test: `NmeaRelayTest.aViewThatFallsBehindIsLeftAndOneThatBeginsLateRaisesTheAlarm`

Old frames waited in the sockets, and each one's time was taken for the present. `PictureAge` now compares the frames' progress with the
time since the view was asked for. At 10 s behind, the view is opened anew, which drops what waits. If even the new one is that old, rounds
have no tracks and say that the picture is incomplete.

Cost: while a shard is away, only tracks tell the time, so a quiet area's view is opened anew every 10 s.
