# On slow links, one restart left the controller stalled

- State: fixed
- Kind: stalls
- Found by: an independent test of the core
- Test: `ControllerTest.aLargeEntryHasTimeToCrossASlowLink`

Each new leader [logged the whole state](many-zones-crash-every-node.md), and resigned when that took over 5 s. At 10 Mbit/s, 8 MiB of
zones were enough.

A restart now logs a few bytes. Large entries remain, for imports and below level 3, so the leader and the node that asks both wait in
proportion to the size. A leader that has lost its majority still steps down as soon as its log notices. The case is well after 7 s.
