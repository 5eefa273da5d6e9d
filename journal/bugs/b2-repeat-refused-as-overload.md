# A busy node refuses a repeat of a saved report as `overload`, or says that nothing was saved

- State: fixed
- Kind: overload
- Found by: the outside audit
- Test: `BusyGatewayTest`

The audit's flood on two cores had repeats of saved reports refused. A gateway that was behind answered 429, or took a body's distress
alone and refused the other lines unread. Only a cell's worker knows what is saved.

Every 429 of `POST /v1/observations` is now a 503, an unknown outcome, including those for connections and memory. So is the reply to a body whose
distress was taken alone. A sender that asks for `Harbor-Thinning` is answered as before: see [the Java client](b2-java-client-refuses-a-repeat.md).

The gateway cannot keep its own list of saved ids, since the first attempt may have gone through another node.

It costs verdicts. What a plain sender was refused unread now has none, and is sent again, which adds to the flood and to [E2](e2-flood-goes-unanswered.md).
