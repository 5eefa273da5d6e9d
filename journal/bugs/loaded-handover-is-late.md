# Handing over a loaded worker on starved cores delays accepted reports by 3 to 4 s

- State: open
- Kind: overload
- Found by: a review of the records
- Test: none yet

See [slow nodes](../slow-nodes.md), and run `harbor-watch faults starved upgrade`. Warming the heir first has not been tried.
