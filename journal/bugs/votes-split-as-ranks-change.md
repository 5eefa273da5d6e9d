# After several workers were lost at once, a split vote could double a takeover

- State: fixed
- Kind: stalls
- Found by: the cluster simulation
- Test: `SiteLossTest.everyReaderIsBackWithTheNewWorkers`

A replica's rank changed amid its canvass, as its node won other logs. Two replicas then each held an answer that it was the better, and both stood. The takeover took 1.2 s in place of 0.6 s.
A canvass now keeps its rank for a second, which is as long as answers hold.
