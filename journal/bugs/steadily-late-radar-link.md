# A marine radar whose link is steadily over 5 s late from the start, with no satellite receiver's times on it, is dated by arrival

- State: open
- Kind: feeds
- Found by: a reader of the code
- Test: none, since the feed gets the same bytes as in `RadarTargetsTest.aClockThatIsSteadilyALittleSlowIsCorrected`, and no test runs a feed beside the AIS reports that would tell

A right clock behind a link that is always 20 s late, and a clock that is 20 s slow on a prompt link, give the feed the same bytes at the same moments. They need dates that are 20 s apart.
Radars' clocks are often set by hand, so the feed [takes it for the clock](radar-clock-a-little-slow.md), and logs that.

That is true of the feed alone, so it is open. Left to try: the same ships' AIS reports would show the delay.
