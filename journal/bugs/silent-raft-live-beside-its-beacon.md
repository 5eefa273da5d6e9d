# A raft and its beacon became two live tracks once their sensors had fallen silent

- State: fixed
- Kind: picture
- Found by: the outside audit
- Test: `DistressTest.aRaftIsNotLiveBesideItsBeaconOnceBothAreSilent`

A raft's radar track is unconfirmed while its beacon keeps with it. When both sensors stopped, it turned live with no new report, and stayed so for 40 s.

Only a beacon that is still heard renewed the doubt, which lasts 3 s. Now an unconfirmed nameless track stays so within 200 m of a silent beacon, unless it has
had a plot since that beacon was overdue.

The first try let the silent beacon go on renewing the doubt. The raft still turned live after 21 s, probably because a silent track is seldom reviewed.

It costs a search of the neighbours whenever a nameless track is about to be confirmed.
