# In an outage, Health keeps the rates of dead shards, and calls sensors silent that are sending

- State: fixed
- Kind: reads
- Found by: an independent test of the console
- Test: `outage.test.ts`, "with a shard missing"

The controller keeps a shard's last figures, and the page showed them beside "none". It now shows none. While a node or a shard is missing, the cluster
cannot tell a silent sensor from one whose reports do not get through, so the page says "unknown", and when it last counted one.
