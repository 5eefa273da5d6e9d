# A marine radar's bearing of 999.9 invents a target, and such a course drops a real one

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `RadarTargetsTest.anAngleThatMarksAnUnknownOneIsLeftOut`

No angle's range was checked. One beyond a circle is now unknown.
