# After a receiver's machine reboots, its feed hears nothing for 5 minutes

- State: fixed
- Kind: feeds
- Found by: an independent test of the clients
- Test: `EndpointTest.aQuietPeerIsProbedWithinSeconds`

A feed never writes, so it met no reset, and keep-alive had the system's two hours. It now probes after 5 s of silence, which a rebooted machine
answers with a reset. The first setting, three probes after 30 s, was slow for that and would have dropped a link that was only cut off, with its
backlog. It now gives up after two minutes.
