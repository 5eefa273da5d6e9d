# A ship that cleared every field of its voyage kept its old destination

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `FeedTest.aShipThatClearsItsWholeVoyageIsBoundNowhere`, `StandardsTest.aShipThatStatesNoVoyageLosesItsDestination`

An empty voyage could not be told from one that had not been heard. Feeds now post `no_voyage` for it. A null destination alone could not mean that,
since feeds of 0.12.0 send one with every name.
