# In Kubernetes, nearly full disks shut out every client, even calls of distress

- State: open
- Kind: stalls
- Found by: an independent test of the shipped deployments
- Test: `ReadinessTest.theKubernetesServiceKeepsAPodWhoseDiskIsNearlyFull`

`/readyz` fails on every node while any one shard cannot save ordinary reports. Those nodes still save distress. But `packaging/statefulset.yaml` probes that path, and a Service never falls back on pods that are not ready.
With two volumes of three nearly full, all three real nodes failed the probe. Kubernetes itself was not run. By reading, one shard with no worker does the same.

`publishNotReadyAddresses` on the clients' Service avoids it, but then sends clients to pods that are starting. The probe should ask only whether this node can answer.
