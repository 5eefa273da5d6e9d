# A kill soon after a long outage ended silent tracks, and casualties of 0.9.0 then got no alert

- State: fixed
- Kind: distress
- Found by: its test
- Test: `ReleasedDataTest.itAlsoFindsItsCasualties`, `InterruptedRestartTest`, `OutageTest.aSilentCasualtyOutlastsOneOutageAfterAnother`

An outage is not silence, but it could be forgotten in two ways.

The first records after one only raise versions. They ran no tracker, yet moved the log's time on, so the next worker saw no gap. Such a record now says when a tracker last ran.

A tracker leaves its successor only the last outage, and a silent track's row was never written again. So the third start in a row knew nothing of the first outage.
A track that is still silent 10 s after an outage now gets a new memo, and outages that are under 15 s apart count as one.
