# Behind one address, an officer cannot enter a MAYDAY while a node is frozen or has lost power

- State: fixed
- Kind: distress
- Found by: a trial in a browser that could reach only nginx
- Test: `link.test.ts`

nginx sent the call on a connection that it had kept to the frozen node. After 5 s the console tried each node's own address, where a firewall
dropped its packets, for 5 s each. After 20 s it said that no node could be reached, and had asked nginx only once. The picture and the alerts
went the same way round when their stream ended.

An address that is no node's now has every other turn. And the example for nginx keeps no connections, so it leaves a silent node after 1 s,
when the handshake runs out. That costs a resumed TLS handshake for each request.
