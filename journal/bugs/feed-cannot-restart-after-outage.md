# A feed that was restarted in or after an outage ran out of memory at every start

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `RefusalLogTest.anOutagesRefusalsDoNotPileUpInMemory`

A batch with one named row stays in the spool whole, to be stored as late. At a start the feed logged every plot of every such batch as refused, and nothing wrote that log out until the last was done.
With 12,500 plots a second and an outage of 170 s, a heap of 1 GiB was gone within seconds, before any source was opened. So its sensors stayed dark under `Restart=always`.

The log now writes itself out at 1 MiB, whoever adds to it. Old batches are sorted out beside the live sources, except those with distress, which still go first. Plots that an earlier run had logged are logged once more.
