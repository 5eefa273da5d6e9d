# In a flood, distress in a body of over 32 KiB waits behind its sender's other large bodies

- State: fixed
- Kind: overload
- Found by: a review of the manual's limits
- Test: `SenderQueuesTest.aBurstIsAbsorbedAsFarAsASecondAllowsAndNoBodyWaitsLonger`

It remained of [the large body's bug](large-body-refused-with-its-distress.md), whose test shows the wait, and that nothing is lost by it.
A node reads a large body only in its sender's turn, and cannot find distress in bytes that it has not read. Smaller bodies and `/v1/calls` wait for no turn, and our own clients send distress apart.

Reading every body at once [swamped the event loops](c4-json-swamps-event-loops.md). But most of the wait was for room in the window, up to 2.5 s, and not for the loop. Now [every body has its turn](../refusing-at-the-gate.md) within 0.9 s, or 0.2 s on crowded cores,
and its distress is read then whether or not there is room. Only [a flood that the node cannot even receive](flood-beyond-what-nodes-receive.md) holds it up longer.
