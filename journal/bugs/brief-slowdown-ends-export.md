# Two seconds of S3's throttling ended an export

- State: fixed
- Kind: reads
- Found by: a trial from outside
- Test: `S3StoreTest.everyRequestOutlastsAPassingFailure`

A request was tried twice, 100 ms apart, and not again if its reply broke off. Every request now backs off for up to 15 s.
Those 15 s count from the store's first failure since it last worked, so in a long outage a read still fails at once.
