# Under faults on a real cluster, an object is now and then live twice for over 10 s

- State: open
- Kind: picture
- Found by: the audit and the fault suite
- Test: none yet

It was seen on separate machines, with no figures kept; [for 48 s in a storm with a kill](lost-track-live-again-after-handoff.md); [once on twelve new nodes](../cold-nodes.md); and [in one of eight floods](../refusing-on-a-full-core.md).

None was traced, and no fix has been tried. Run the audit's full storm with delayed links, keep the record of a run that fails, and replay it through the tracker.
