# An incident lacks corrections, notes on tracks, zones' names, and shelvings made outside the console

- State: open
- Kind: reads
- Found by: an independent test of the console
- Test: none yet

The bundle takes its actions from alerts alone, and an alert forgets a shelving that has ended. Not yet attempted.
