# A worker refuses new objects past 500,000 tracks, about 2 GB, where the aim is 3 GB

- State: open
- Kind: overload
- Found by: the project's own benchmarks
- Test: none but `testing/benchmarks/cluster/takeover.py`, since it needs that much memory three times

The limit is one constant. [With 700,000 tracks](../sites.md#a-worker-of-3-gb), takeovers were not in time on a busy machine, so it stays.
The refusal is explicit, and a cluster holds more with more shards.
