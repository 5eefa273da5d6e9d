# Until an upgrade from 0.13.0 is finalized, some faults stop service, or store a report twice

- State: open
- Kind: stalls
- Found by: a review of the records
- Test: none, since each ends with `finalize`, and no test plays these faults beside nodes of 0.13.0

Three fixes need level 4, or a node that knows them. Until then:

- A node serves only while it hears the controller.
- Voters change one at a time, so [a site that is lost amid a move](site-loss-between-two-promotions.md) can stop a shard.
- A node of 0.13.0 does not look a resent report up, so [one from a feed's outage](outage-report-stored-twice.md) can be stored twice. Replacing the feeds last avoids that.

An upgrade from 0.14.0 at level 4 has none of these.
