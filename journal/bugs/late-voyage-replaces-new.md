# A late message puts a ship's old destination, draught and ETA on its live track

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `StandardsTest.whatWasHeardEarlierReplacesNothing`

Names had no time. Those from AIS and tables now carry their message's, and `/v1/names` takes it as `age_ms`, which replaces
nothing newer. A node of 0.12.0 ignores that. Withholding late names would have left ships nameless that only satellites hear.
