# One casualty can sound twice: a beacon beside a camera's report, or a call that races her first fix

- State: open
- Kind: distress
- Found by: an independent test of the clients and connectors, and one of distress under faults
- Test: `DistressSignalsTest.aCallWithNoPlaceAndItsCraftsFirstFixOnAnotherShardSoundOnce`

A person overboard whose beacon is heard 10 m from a camera's nameless `man_overboard` has two tracks, and so two alerts. They were still apart after 110 s.
Two people in the water give the same reports, so the alerts are not joined by nearness. One could name the other.

A call with no position and its craft's first signal can also reach two shards within a tenth of a second. Both alerts sound, and are merged 120 ms later. The test shows this half.
Holding back every call that finds no craft would prevent it, at up to half a second for each. That has not been tried.
