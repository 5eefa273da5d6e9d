# In Kubernetes, nearly full disks shut out every client, even calls of distress

- State: fixed
- Kind: stalls
- Found by: an independent test of the shipped deployments
- Test: `ReadinessTest.theKubernetesServiceKeepsAPodWhoseDiskIsNearlyFull`, `AccessTest.aNodeIsReadyByItselfWhateverAilsTheCluster`

`/readyz` fails on every node while any one shard cannot save ordinary reports. Those nodes still save distress. But `packaging/statefulset.yaml` probes that path, and a Service never falls back on pods that are not ready.
With two volumes of three nearly full, all three real nodes failed the probe. Kubernetes itself was not run. By reading, one shard with no worker does the same.

`publishNotReadyAddresses` on the clients' Service avoids it, but then sends clients to pods that are starting. The probe now asks `/readyz?node=true`, which leaves out the shards and the readers' lag, since either can fail on every node at once. The price is that the Service keeps a pod whose readers alone are behind.
The old test took any other path for a fix, so it was replaced by one of the manifest and one of the answer.
