# In an outage, a feed drops one of two nameless casualties that are miles apart

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `FeedTest.twoNamelessCasualtiesAreTwoCalls`

Waiting calls were keyed by identity, words and a square of 0.1°, and each key kept only its newest. `CallForwarder` now asks
`Sighting.match` whether two calls are one craft's. Errors count only up to 500 m, so a rough call swallows no other. A nameless
aircraft that states no speed may leave more calls than before.
