# A cancellation with no `time` that the network holds up can end a later call

- State: open
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: none yet

It is dated by its arrival. A node [knows of its own pauses](paused-node-cancels-newer-call.md), but nothing in a request shows how long it was on its way.
Only requiring `time` would cure it, which would refuse senders that the interface allows.
