# With spare shards, an overload delays accepted reports by 4 s

- State: open
- Kind: overload
- Found by: a review of the records
- Test: none yet

See [spare shards](../spare-shards.md). They are off by default.
