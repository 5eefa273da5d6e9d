# A listening feed hangs up on a source that is quiet for 5 minutes, and loses its next alert

- State: fixed
- Kind: distress
- Found by: an independent test of the clients
- Test: `EndpointTest.aQuietPeerIsProbedWithinSeconds`, for the probes that replace the limit

Silence was taken for a dead link. A listening socket no longer times silence, and asks the peer by TCP keep-alive. No test waits the five minutes.
