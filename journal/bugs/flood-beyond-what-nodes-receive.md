# When a plain flood brings more bytes than the nodes can receive, requests time out, distress in them goes unconfirmed, and what is saved is late

- State: open
- Kind: overload
- Found by: the project's own floods
- Test: `SmallNodesFloodTest.everyRequestIsAnsweredInTimeAndAllDistressIsSaved`

This is what is left of [E2](e2-flood-goes-unanswered.md), [E3](e3-accepted-reports-late-in-flood.md) and [E4](e4-distress-unsaved-in-flood.md). It shows with three nodes on one core, a flood of 95 MB a second, and a host that withholds most of that core.
In three such runs the p99 was 14 to 22 s, and 5 to 20% of the distress was unconfirmed. Those requests get 503 or no answer, so their senders know to send them again. In a fourth, all 256 reports of distress were stored, 68 of them unconfirmed.
In two floods of 25 s on a busy machine, 3 of 462 and 10 of 432 were not stored. Hundreds of bodies had not been received within 30 s, and got 408.
Near the limit, one long collection can tip a flood over, by starting elections.

A node cannot find distress in bytes that it has not received, nor tell a plain client's retry from a late report. But [our gateway takes two to six times the floor](../refusing-on-a-full-core.md#the-floor), so a cheaper one would move that limit.
The Java client's flood confirmed all its distress on the same host, at a p99 of 4 s.
