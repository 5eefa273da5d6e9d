# A drone that follows a nameless boat takes it off the screen, and then leaves its own name on it

- State: fixed
- Kind: picture
- Found by: an independent test of craft that meet
- Test: `EncountersTest.aBoatIsShownWhileADroneFollowsIt`

A drone that only Remote ID reports followed 40 m astern, at a height of 120 m. The boat was absent for about 300 s, and afterwards bore the drone's name, in five of five runs.

A plot has no kind or height, so `Pair.areKnownApart` sees nothing between the two, and they are merged. When the drone leaves, `Partings` takes its true fixes for false ones.

The root is that a merge forgot that two tracks had been reported at once, and far apart. A named track that scans do not see now remembers such neighbours, is never merged with them, and leaves them
their plots. [Encounters](../encounters.md) has the account, the figures and the costs. Craft that were [never seen apart](craft-side-by-side-are-one-or-two.md) are still taken for one.
