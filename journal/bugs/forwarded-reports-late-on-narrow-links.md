# On links with about half of what they need, or less, reports that are sent to any node can be saved 10 to 30 s late

- State: open
- Kind: overload
- Found by: the audit behind one shaper, and a review of `NarrowLinkTest`
- Test: `NarrowLinkTest.soTheyDoWhenSensorsSendToAnyNode`

The other simulations of narrow links send each report straight to its worker, as the Java client does. When reports must cross the links from their gateway, a
quarter of the need gives a p99 of 10 s. At 77% they are in time.

On three real nodes, all links shared one queue of 64 kB, at 70% of `harborwatch_peer_sent_bytes_total`. That leaves out the headers of TLS and TCP, and the acknowledgements.
In 38 s, connections were [closed as crawling](../link-budget.md) over 20 times. There was no election, but snapshots got 503 throughout, and 5,800 saved reports were on the stream over 3 s
after their first send, some after 31 s. None was lost or doubled.

Neither has been traced. Give links [half as much again as they need](../../docs/operations.md#size).
