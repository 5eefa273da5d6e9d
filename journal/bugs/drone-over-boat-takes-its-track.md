# A drone that follows a nameless boat takes it off the screen, and then leaves its own name on it

- State: fixed
- Kind: picture
- Found by: an independent test of craft that meet
- Test: `EncountersTest.aBoatIsShownWhileADroneFollowsIt`

A drone that only Remote ID reports followed 40 m astern, at a height of 120 m. The boat was absent for about 300 s, and afterwards bore the drone's name, in five of five runs.

A plot has no kind or height, so `Pair.areKnownApart` sees nothing between the two, and they are merged. When the drone leaves, `Partings` takes its true fixes for false ones.

The root is that a merge forgets that two tracks were long reported at once, and far apart. Thirteen places merge, each with guards of its own. No fix has been tried.
The plan is to note such a pair as it closes, keep that in the memo, and ask it in `Pair.areKnownApart` and `Partings.mayJoin`.
