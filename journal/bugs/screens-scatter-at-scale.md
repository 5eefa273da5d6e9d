# With 500 screens and 1,000,000 reports a second, screens scatter over the nodes and fall up to 11 s behind

- State: open
- Kind: overload
- Found by: [a zone's power cut on twelve machines](../twelve-machines.md)
- Test: none, since it takes real processes on more cores than one machine has. That entry has the command

**How it shows.** Twelve nodes of four cores served four coasts, each with 125 screens. The update stream's worst 10 s had a p99 of 1.8 s, and the screens' 11 s. In a run whose checkers were short of CPU, it was 32 s.
The checker judges the third promise by the stream, so it found that kept. At three quarters of the load, screens waited 2 s at worst.

**What is known.** In that smaller run, the screens stayed on about five nodes. In the larger, they spread over all twelve while the last coasts began, gathered again, and after the power cut stayed spread to the end.
The nodes then sent each other up to 290 MB a second for the picture, against 90 just before. In a profile, the views took a quarter of the CPU, and `StaleAreas.find` a sixth of that.

**The likely cause.** One thread applies every row for all of a node's screens. When it is slow, a screen gives up and opens on another node, which must load that coast and follow it too, and so becomes slower.
This was not proved. [Screens by area](../screens-by-area.md) has the design.

One cause that such a cluster has is now mended: [each move of a cell stalled the views](views-stall-when-cells-move.md). Twelve machines have not been tried since.
Six nodes with `yardstick national --set shards_per_node=3` show what is left on one machine: screens wait over 3 s in the first 10 s, while the stream takes 0.9 to 1.4, and `StaleAreas.find` still takes 1 to 1.5% of all CPU.
