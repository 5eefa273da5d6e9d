# Squawk 7700 in raw Mode S is dropped if the aircraft has no ADS-B

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `ModeSDecoderTest.aSoundAllCallReplyVouchesForAnAircraftWithoutAdsb`

17 replies with 7700 raised nothing. A reply's address is laid over its parity, so it is believed only for a known aircraft, and only ADS-B made one known.

A sound all-call reply (format 11) now does so too, with or without an interrogator's code. The format is also told from such frames, since a
receiver may hear no ADS-B at all. A squawk that comes before the aircraft's first all-call reply still cannot be told from noise. The tester's case passes on real processes.
