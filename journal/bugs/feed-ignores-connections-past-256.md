# A listening feed never reads a sensor past its 256th connection, and says nothing

- State: fixed
- Kind: feeds
- Found by: an independent test of the clients
- Test: `EndpointTest`

Of 300 drones, 44 had no saved report. `Endpoint.listen` took a permit before `accept`, so the kernel completed further connections that nobody read.

A socket now takes 2,048 connections, and accepts, closes and logs any more. TCP keep-alive frees a dead peer's place in two minutes. That replaces the
limit of 300 s on silence, which also cut off a quiet DSC radio. A connection's batch of rows now starts small, so that so many fit in memory.
