# After an outage, a lost ship's track could be merged with a neighbour's, and its trail jumped by hundreds of metres

- State: fixed
- Kind: picture
- Found by: a trial of the demo, with two of three nodes killed for 25 s
- Test: `OutageTest.aLostShipIsNotMergedWithANeighbourThatWasElsewhere`

It came back with no cluster: 1,500 objects on three trackers, stopped twice for 28 s, and then given what the feeds had held. In four such runs 0.9.0 had eight tracks
that jumped over 300 m at over 25 m/s. After the change, eight runs had one, and that was an aircraft.

Two tracks were compared at the newer one's time. By then the lost one was vague enough to fit any neighbour, and scans had of course never seen the two together. But it
was once sharp, and the neighbour had then been 300 to 400 m away. `Pasts` now compares them at the lost one's time too, and refuses a way that the ship cannot have sailed.
All three searches for a merge ask it.

With stops of 36 s, one ship in four runs still jumped 318 m in 14 s, with no merge. Such runs were traced to [a backlog that began early](early-backlog-leads-named-ship-off.md).

A neighbour that moved nearer to the lost ship's course than its own was [another bug](id-passes-to-neighbour-in-short-outage.md).
