# Under a heavy load, a node that returns can take most of a minute to help, or be given work too soon

- State: open
- Kind: overload
- Found by: an independent run at full size, and trials on real nodes
- Test: none, since it takes real nodes that are short of CPU

- At the national load on six busy machines, a returning node warmed up for 134 s, and led no shard until then. It called its healthy peers down 21 times. The others met the next fault almost alone. The load itself ran late, so that run's figures are void.
- With six nodes on three cores, a site's return made 1 to 2.5% of reports over 3 s late, in two runs of two. In one, three nodes in turn handed their workers to the two that were still warming up.

[The return has been traced](../kill-and-return.md) on one machine. Its rehearsal now ends after 60 s, which `WarmUpTest.aNodeThatIsShortOfCpuDoesNotLeaveTheOthersAloneForMinutes` shows, and the wait of 5 s after it is gone.
A node led its share after 16 to 25 s, for an aim of 20, and in the national service not within 40 s. What is left is the CPU that catching up and compiling take.

The handovers in turn would fit [a false verdict of starvation](returning-node-starves-its-neighbour.md), which is fixed. With six nodes on three cores, a site's return then had a worst 10 s p99 of 2.1 s, and 0.3% was refused, in one run. The separate machines were not run again. A node that is cut short at 60 s is given its first worker while it is still cold.
