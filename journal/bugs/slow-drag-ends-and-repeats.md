# The alarm of a ship that drags at under a knot ends after a minute, and is raised again and again

- State: fixed
- Kind: rules
- Found by: an independent test of the watch's work
- Test: `EvidenceTest.aSlowDragHasOneAlertUntilTheAnchorHolds`

Any speed under 0.5 m/s counted as rest. `Anchors` now measures distance over time, and ends the alarm only once the ship has surely averaged under 0.1 m/s. That takes a minute or two with good fixes, and several with rough plots.
The same test for when the anchor is first down [missed real drags](swinging-ship-drags-without-alarm.md), and was undone.
