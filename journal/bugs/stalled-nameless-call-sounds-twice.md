# A nameless report of distress on a named ship has two alerts, if her shard had just gone down

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes of distress
- Test: `AlertDeskTest.aNamelessOneOnANamedShipEndsWithOneAlert`

It came with [the fix for reports that wait for a neighbour](saved-distress-waits-for-dead-neighbour.md). The alert that is raised meanwhile has no identity, and met only others that have none. The one that the report raised on arrival took the ship's.

The two now know each other by their sensor, kind and place (`Search.claim`). A report that comes over 2 s old from another shard's cell waits half a second for word of such an alert, so the second is never published.
If the first was closed meanwhile, the second is published inactive, with a note that says so.
