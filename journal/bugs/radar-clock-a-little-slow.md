# A marine radar's clock that was under 25 s slow was not corrected

- State: fixed
- Kind: feeds
- Found by: an independent test of the clients
- Test: `RadarTargetsTest.aClockThatIsSteadilyALittleSlowIsCorrected`

At 20 s slow, a boat was 258 m ahead of its place and ships were doubled. Any lag of up to 25 s passed for the link's.

`SteadyLag` now keeps the least lag, once it has held for 10 s. If that is over 5 s more than a satellite receiver's on the same link, it is the clock's error, and the feed logs that it has assumed so.
A link that falls behind later keeps its targets' times. For the first 10 s the targets are still misplaced, and their tracks took 15 s more to go.

Cost: [a link that is that late from the start](steadily-late-radar-link.md) is now taken for a slow clock, as one over 25 s late always was.
