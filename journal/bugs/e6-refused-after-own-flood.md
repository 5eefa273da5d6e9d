# A sender stays refused after its own flood has ended, while another floods

- State: fixed
- Kind: overload
- Found by: the project's own floods, and a review of its records
- Test: `TriageTest.areasReopenBesideAnotherSendersFlood`

Between 2 and 7 s after its flood, it lost 900 to 6,900 rows. `Demand` follows a change of pace quickly only in the sum of flows, and the other flood
kept that sum high. The sender's own rate then faded over seconds. Each sender's sum is now followed alone. See also [E5](e5-modest-sender-refused.md).
