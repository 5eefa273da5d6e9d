# A call that a feed heard while the cluster was away for over 30 s never raised an alarm

- State: fixed
- Kind: distress
- Found by: an independent test of the clients
- Test: `FeedTest.aBeaconThatIsRefusedAsAnObservationIsDeliveredAsACall`, `SharedAlertsTest`

A late signal was renewed only as it was decoded. One that grew old in the spool, as in an upgrade, was only logged as `late`, and so was a cancellation.

`Forwarder` now renews a craft's last word whenever it comes back unsaved and old, also after a restart, for up to 15 minutes. A feed whose input has ended stays that long for it.
