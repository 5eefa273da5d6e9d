# A node that is paused for just under 1.5 s as it is cut off can honour a token for a moment after its revocation is confirmed

- State: fixed
- Kind: access
- Found by: the simulation of tokens
- Test: `TokenSimulationTest.aRevocationOutwaitsOldHeartbeats`

A revocation waited 2.5 s for silent nodes to notice that they were cut off. But heartbeats that wait out a short pause, or a stalled link, count as new when they arrive,
and keep a node in touch for 1.5 s more. Five seeds of 3,000 showed it, and in one the reply said that the token could not still work. The wait is now 3.4 s, and 6,000 seeds pass.

A heartbeat that is held up for longer, on a link that delivers nothing after it, could still do this. Asking for a [lease](../serving-without-the-controller.md) at all times would
close that, but a node would then stop serving whenever a round trip took 1.5 s.
