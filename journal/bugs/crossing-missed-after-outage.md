# A ship that leaves a port and crosses a line during an outage raises no `cross` alert

- State: fixed
- Kind: rules
- Found by: an independent check of clients' records
- Test: `GeometryTest.alertsFollowTheTrueWayHoweverItIsSampled`

An unconfirmed track that left one zone had its way marked as judged for all zones. That special case is gone: [the whole way waits](crossing-lost-while-unconfirmed.md), and every zone judges it once.
