# After a power cut of all nodes, service took 14 to 20 s to return

- State: open
- Kind: stalls
- Found by: the outside audit
- Test: none, since it takes separate machines

That was timed on 0.2.0 and 0.3.0, and includes the machines' own start. The audit leaves 28 s out after such a cut. It has not been timed again.
