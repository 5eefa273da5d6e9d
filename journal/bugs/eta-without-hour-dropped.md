# A ship's ETA is dropped if it states a day and no hour

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `AisSignalsTest.anEtaNeedsNoHour`

It is now shown as the month and day. Feeds post it as `eta_day`, since a node of 0.12.0 would refuse a whole request with such an
`eta`.
