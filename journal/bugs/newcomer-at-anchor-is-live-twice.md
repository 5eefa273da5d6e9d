# A ship that anchors where a named one lay is two live, named tracks, after a takeover for over a minute

- State: fixed
- Kind: picture
- Found by: [runs on twelve machines](../twelve-machines.md), and traced by an independent test of long runs
- Test: `LapsingVerdictsTest.aNewcomerOnTheBerthOfAShipThatHasVanishedIsLiveOnce`, `LapsingVerdictsTest.soIsOneInAnAnchorageAfterATakeover`

**How it showed.** Fifteen minutes of the storm on a cluster had eight long doubles with no fault, of up to 61 s. Each was a ship that came to a berth a minute after a named one had vanished from it.
In a scene under one radar, 86 of 100 such ships were live twice for up to 17 s. In an anchorage with a takeover, 31 of 60 were, for up to 99 s.

**The causes.** The old track waits for its next fix, and takes any plot on its berth. The newcomer's first fix starts a second track, and two names always meant two ships.
In an anchorage the census had seen the berth empty, but only in its memory. A new tracker believed the old fix again, and took the two names for a raft, which no rule doubted.
The hidden track's row was also from the moment that it left the screen, so a takeover gave it back the score of that moment.

**The fix.** Two names on one echo are both live only once they are [heard in turn](../verdicts-that-lapse.md). That the berth was seen empty goes in the row at once, and so does a hidden ship's becoming hopeless.
An old name gives up the echo as soon as a new one comes, if its berth was seen empty or it has missed its turn. Both scenes then have no long double, and the first goes from 92.8% to 99.6% live.

**Wrong guesses.** It was first put down to the newcomer's plots taking a neighbour's name. Offline runs never showed it, since they were short and had no takeovers.
Only doubting the newer name ended the doubles, but left the departed ship's name live on the newcomer for three minutes.
