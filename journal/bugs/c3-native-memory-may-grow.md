# A node's native memory rose by 20 to 30 MiB in a soak of 48 minutes, and is not shown to level off

- State: open
- Kind: stalls
- Found by: a soak
- Test: none in the suite; `testing/benchmarks/cluster/soak.py` takes hours

No run has lasted over an hour. A soak of two hours has not been made yet.
