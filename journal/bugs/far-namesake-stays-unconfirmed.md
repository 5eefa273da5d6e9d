# Two ships with one MMSI that reported at the same moments kept going unconfirmed, if they were on different shards

- State: fixed
- Kind: picture
- Found by: an independent check of clients' requests
- Test: `NamedShipsLiveOnceTest.farNamesakesThatReportTogetherOnTwoShardsAreBothLive`

Of 60 such ships that reported once a second, 34 were unconfirmed for over 10 s in 30. An identity counted as shared only once the namesake had been heard between two of a track's own fixes.
A ghost that reports at the same moments is always one report behind, so it never was. One that was heard within 2.2 s of the track's last fix now counts too (`Rivalry.spokeWith`).

On a real node with six shards, none of the 60 was now unconfirmed.
