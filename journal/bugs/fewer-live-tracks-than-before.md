# In a storm about one object in a hundred is unconfirmed, where 0.5.0 had it live

- State: open
- Kind: picture
- Found by: an independent simulator
- Test: `ShortfallsTest.asManyObjectsAreLiveInAStormAsBeforeTracksCouldBeUnconfirmed`

In one full storm with a killed node, 98.6% of objects had a live track, against 99.7% under 0.5.0.

On four seeds of `tessaly-storm` with 8,000 objects, 0.6.0 has 99.00% live and 99.86% on the screen, so the rest are nearly all unconfirmed and not absent. They are mostly nameless:
98.4% of nameless vessels are live and 84% of nameless drones, against 99.8% of named vessels. In the harbor mouth it is 96.4%. That points to the doubts that keep close tracks from being live twice.
Which rule costs most has not been measured.
