# Messages that a bridge splits over datagrams are dropped

- State: fixed
- Kind: feeds
- Found by: an independent test of the formats
- Test: `MavlinkTest.aFrameMaySpanDatagrams`, `AsSavedTest.datagramsMayEndAnywhere`

Each datagram was read as a whole stream. A flow now keeps an unfinished last message of MAVLink, AIS, SBS or Mode S for its next datagram. Many
senders leave out the last line's end, so a line counts as whole by its own form. A split CoT event or ASTERIX block is still counted as damaged.
