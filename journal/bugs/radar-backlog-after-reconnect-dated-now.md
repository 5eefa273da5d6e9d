# A marine radar's backlog on a narrow link is dated now

- State: fixed
- Kind: feeds
- Found by: an independent test of the clients
- Test: `BacklogTest.aRadarsBacklogOnANarrowLinkIsNotDatedNow`

A minute's backlog took 4 s on a new connection, and every boat was doubled. The burst was cut at 1 s, and its end taken for the present.

A radar now keeps its clock across connections. Where that is unknown, or targets have no times, they are held beyond the burst until the
radar rests, or `RadarPace` finds that they no longer come faster than they were seen. It goes by their times, by their runs at their stated
speeds, and by the usual length of a round. A pause of 100 ms proves nothing, since one line takes 130 ms at 4,800 baud.

Cost: such targets wait 0.4 s after a silence instead of 0.1 s, and up to 5 s instead of 1 s if the radar never pauses.
