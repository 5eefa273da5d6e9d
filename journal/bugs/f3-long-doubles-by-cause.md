# A ship of 200 m or more is now and then shown as two live tracks for up to 30 s

- State: open
- Kind: picture
- Found by: the `real-coast` scenario, and sorted by an independent test of the tracker
- Test: `BrokenWorldsTest.aLongShipIsLiveOnce`

It happens to about two objects of 60,000 in a run. Of 20 such spells, in 9 the named track got the fixes and a nameless one on its keel the plots. In 6 a neighbour's named
track rode on the long hull's plots. In 4 a track had lost its ship and lived on a few strays. The last had two nameless tracks on one hull.

`Echoes` takes a track for a hull's part only within 200 m, and only if scans seldom see both. `Parts` never takes a named track for a ship's part.

Making a named ship unconfirmed while it lies off its last fix's course nearly ended the second kind on the seeds that had been looked at. It cost half a point of live time and
did not help on fresh seeds, so it was not taken. Asking that only of a track with a live rival within a hull's length has not been tried.
