# During an upgrade, a node of 0.12.0 saves a zone despite a stale `If-Match`

- State: fixed
- Kind: console
- Found by: an independent test of access
- Test: `request.test.ts`

That release knows nothing of the header, but refuses a write whose address has any parameter. Upgraded nodes now take `conditional=true`. The console sends it with every condition and passes over a node that refuses it, and the manual tells other clients to send it.
