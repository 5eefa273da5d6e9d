# A beacon that reached a feed 16 minutes late raised nothing

- State: fixed
- Kind: distress
- Found by: an independent test of 0.9.0
- Test: `FeedTest.aBeaconThatIsRefusedAsAnObservationIsDeliveredAsACall`, `SharedAlertsTest`

A feed sent late distress again as an observation of the present, and gave up after 15 minutes. It now leaves the report refused, and posts the call under its own time and place, from a queue in its spool that has no age limit.
