# A nameless aircraft under slow radars can be live twice for over 10 s

- State: open
- Kind: picture
- Found by: an independent coast of 30,000 objects, with no fault
- Test: `BrokenWorldsTest.aFlightUnderSlowRadarsIsLiveOnce`

In two minutes, 19 objects were live twice for over 10 s, the longest for 88 s. Nine were nameless aircraft at 120 to 270 m/s, under radars that scan in 4 to 12 s with errors of some hundred metres.
One track had had no plot for 11 to 19 s and stayed live, while another, 150 to 730 m off, took the plots.

The test's small world has such a track, unfed for 14 s, though its radars are sharper. The coast's cases were not traced, and no fix has been tried.
`Suspicion` looks for a flight's rival only within 500 m, whatever the errors, and `Lifecycle.isPastFinding` waits for two scans.

The other ten were [named aircraft](radar-track-live-beside-named-flight.md), [long ships](long-ship-live-at-antenna-and-middle.md) and [a boat](named-boat-live-twice.md).

Sky 913008 also has a flight live twice for over 10 s, at 287 s.
