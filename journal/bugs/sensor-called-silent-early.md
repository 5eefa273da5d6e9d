# A sensor that fell silent just before its node died was called silent up to 5 s early

- State: fixed
- Kind: feeds
- Found by: the outside audit, which saw one alert 0.7 s early
- Test: `SensorWatchTest.aSilenceIsNotCalledEarlyThoughTheLastReportIsLostWithItsNode`

Nodes are asked every 5 s when they last heard each sensor. One that dies takes the rest with it, so the silence was counted from an earlier report.
The audit's record was not kept, so this cause was found by reading the code.

A silence that spans a node's absence or start must now be 6 s longer. Others are called as soon as before.
It can still be early if the two lowest nodes, which keep what the others have said, are lost together.
