# With the operator's certificate, a node on loopback served TLS but advertised `http://`

- State: fixed
- Kind: feeds
- Found by: an independent test of the operator's tools
- Test: `ClientPortTlsTest.aNodeOnLoopbackWithAnOperatorsCertificateAdvertisesTls`

Commands could not reach such a node, and a feed could not move to it. The scheme came from the file's `url`, and TLS from its `https` section.
A node with that section now advertises `https://`, and `cluster` trusts the node's own certificate file when it waits for it.
