# /readyz says ready while full disks let nothing be saved

- State: fixed
- Kind: stalls
- Found by: an independent test of the operator's tools
- Test: `ReadinessTest.aNodeIsNotReadyWhileAShardHasNoRoom`

With two of three disks nearly full, every report was refused as `overload`, while `/readyz` gave 200 and `status` was clean. Readiness asked only whether each shard had a worker.

Each leader now reports whether its log has room. While one has none, `/readyz` gives 503 and names the shard and the nodes, and `status` names each disk that is nearly full.

**What it costs.** A load balancer that follows `/readyz` then takes every node out, although distress would still be saved. The refusal's own `detail` still says "no time for it".
