# A few plots of another craft give a track a wrong kind or height, and it is then live twice

- State: fixed
- Kind: picture
- Found by: an independent test of the picture, in `real-coast`
- Test: `LapsingVerdictsTest.soIsOneThatSeveralPlotsHavePutAloft`, `LapsingVerdictsTest.aShipThatSeveralPlotsHaveCalledADroneIsLiveOnce`, `HeightsTest.aShipThatHasTakenOnePlotOfAnAircraftIsLiveOnce`, `HeightsTest.anAircraftThatHasTakenItsHeightFromShipsIsLiveOnce`

**How it showed.** It was 17 of the 34 long doubles in 88 runs of 0.14.0. A ship took the kind of an aircraft overhead, or a flight the height of a ship below. Its true plots then started a second track, for up to 92 s.

**The cause.** Two kinds or heights made two tracks known apart, which stopped both the merge and the doubt, however old either was.

**The fix.** [Two earlier remedies](../doubles-of-0.14.0.md) mend the commonest cases: a kind that flies takes two plots, and plots at sea level prove no height of a flight. They do nothing for a third wrong plot, or for a ship that is put aloft.
So a kind or a height now keeps two tracks on one echo live only [while reports renew it](../verdicts-that-lapse.md). An aircraft's own fix also clears the kind `vessel` that a plot has given it.
