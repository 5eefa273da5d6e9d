# After a stalled link, a marine radar's oldest targets are saved as the newest

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `RadarTargetsTest.aBacklogKeepsItsTimesWhateverTheRadarsClockShows`

Any time over 25 s old was taken for a wrong clock. `RadarClock` now learns the steady offset, and takes a sudden one after a
stall for a backlog while the link gains on it. A clock that is set back in a silence costs 10 s of targets. Without times, only a
burst's last round is kept.
