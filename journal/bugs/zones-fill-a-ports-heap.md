# Zones near their limit of ten million vertices can fill a small node's heap, and stop service

- State: open
- Kind: stalls
- Found by: an independent test of the limits
- Test: none, since it takes over 1 GB of zones on real nodes

On nodes with a port's heap, 1,998 zones of 1,000 small polygons were imported, and none was refused. They kept about 1.2 GB on each node. From about 800 zones on, every request got 503.
Redrawing them kept collections of 2 to 7 s going, and each shard changed its worker over 20 times. No node exited. That was one run, with 5,000 ships.

The limits on zones are the same for any heap, and `HeapBudget` counts only tracks. No fix has been tried.
