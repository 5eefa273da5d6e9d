# Under a heavy load, a node that returns can warm up for minutes, or be given work too soon

- State: open
- Kind: overload
- Found by: an independent run at full size, and trials on real nodes
- Test: none, since it takes real nodes that are short of CPU

- At the national load on six busy machines, a returning node warmed up for 134 s, and led no shard until then. It called its healthy peers down 21 times. The others met the next fault almost alone. The load itself ran late, so that run's figures are void.
- With six nodes on three cores, a site's return made 1 to 2.5% of reports over 3 s late, in two runs of two. In one, three nodes in turn handed their workers to the two that were still warming up.

Neither was traced, or run again since [a returning node's rehearsal changed](cold-port-takes-senders-back.md).
