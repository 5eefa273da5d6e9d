# One ship in fifty that vanishes from a crowded anchorage stays on the screen, unconfirmed, for over 10 s

- State: open
- Kind: picture
- Found by: a review of the tests
- Test: `CensusTest.soDoesOneWhoseNeighboursPlotsHappenToFallOnItsBerth`

It was 19 layouts of 48. The `Census` knew after 4 to 6 s that the berth had been left, but a track with no berth was only marked as spare if its own plots looked poor. This one lived well on its neighbours'.

A track now remembers its berth. If it still lies there when the census finds the berth left, it leaves the screen, unless its own transponder vouches for it. That left 3 layouts of 150.
`aShipThatVanishesLosesItsTrackWithinTenSeconds` allows 2 of 24, and had 10 without the fix. In five runs each of `harbor` and of a storm, the shares on the screen and live did not fall. It was not run on a cluster.

In the three that are left, the neighbours' plots happened to fall on the berth, and the census itself was unsure for 10 to over 20 s. Asking for less evidence of absence changed none of them.

Lowering the log odds against a ship leaving its berth, from 8 to 6, took 1,199 layouts from 16 to 4. But in 16 runs of `harbor`, real ships then left the screen 0.11 times an hour, and not 0.06. It was not kept.
The test plays three layouts that fail either way.

Letting no one plot more than halve the odds that a berth has been left was tried too. Five of 200 layouts lingered with it, and five without.
