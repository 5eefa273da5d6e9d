# A ship's name is now and then shown on a neighbour, most often after an outage

- State: open
- Kind: picture
- Found by: the `outage` and `factory-identity` scenarios
- Test: `ShortfallsTest.noNameIsShownOnAnotherShipAfterAnOutage`

About 0.1% of names lie on another object in a storm, and 0.3% in a run with an outage. Ships that share an MMSI can swap tracks.

[One reach for unseen ids](b1-wrong-ship-after-outage.md) took away a fifth of those in an outage. The rest has not been traced again. Known ways are a track that has had a timely fix and then
takes a neighbour's plots, and a ship that comes to the very place where another should be. A takeover also forgets that a track's only fix since an outage was stale.
