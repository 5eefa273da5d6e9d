# If a node dies in an overload, what sensors resend through a balancer can be refused, and saved over 3 s after its first attempt

- State: open
- Kind: overload
- Found by: a review of the gateway's design
- Test: none, since it takes real processes behind a balancer, and the yardstick's sensors each keep to one node

About 2% of the reports of 10 s are under way at a node when it is killed. They count from that attempt, so they must be taken at once when they come again. A gateway knows them by `Harbor-Resent`,
or because their sensor is [new to it](../refusing-at-the-gate.md). A sensor whose requests are spread over all nodes is new to none.

It was not run with a balancer. But before gateways heeded new sensors, the storm on three cores had a worst 10 s p99 of 8.8 s for this reason. Nothing is lost, and a sender that sets `Harbor-Resent` is not affected.
A gateway could also take all that comes in the moment after it has lost a peer. That was not tried, since it would add most of a second to the takeover's queue.
