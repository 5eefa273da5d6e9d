# A nameless report of distress on a named ship has two alerts, if her shard had just gone down

- State: open
- Kind: distress
- Found by: an independent test of the fixes of distress
- Test: `AlertDeskTest.aNamelessOneOnANamedShipEndsWithOneAlert`

It came with [the fix for reports that wait for a neighbour](saved-distress-waits-for-dead-neighbour.md), before which there was no alert until the shard returned. Nothing is lost, but an officer must close both.

The alert that is raised meanwhile has no identity, and meets only others that have none. The one that the report raises on arrival takes the ship's. No fix was tried.
