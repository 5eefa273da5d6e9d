# After a deep overload, an object is now and then live twice for over 10 s

- State: open
- Kind: picture
- Found by: the audit and the fault suite
- Test: `RestartInAStormTest.norIsOneBesideATrackThatGoesUnfed`

It was seen on separate machines; [for 48 s in a storm with a kill](lost-track-live-again-after-handoff.md); [once on twelve new nodes](../cold-nodes.md); [in one of eight floods](../refusing-on-a-full-core.md); and in four of four runs of `faults overload-both`.

One cause is mended. A ship's track passes to a drone's plots, and its kind and its past keep both live. For 45 s after an overload those no longer count (`RestartInAStormTest.aShipsTrackThatHasPassedToADroneIsNotLiveBesideIt`).
In the other runs a nameless track stayed live for 10 to 23 s with no report. With no cluster such a track is doubted within 7 s, so reviews that a starved worker puts off are the suspect.

None of 24 simulated storms with a takeover and an overload has a double now. The test's storm also has an outage, after which an unfed nameless track stays live beside an aircraft for 11 s.
