# In a plain JSON flood on small nodes, some requests get no verdict within 3 s

- State: open
- Kind: overload
- Found by: the outside audit
- Test: `SmallNodesFloodTest`, which shows the bugs of a flood together

At 450,000 rows a second on two cores, 2.5% of requests had none. The cause is [C4](c4-json-swamps-event-loops.md).

No fix was tried.

To see it alone, run `PYTHONPATH=testing python3 -m audit local DIR --storm 3000 --node-cores 0-1 --faults calm flood`.
