# During an upgrade from 0.14.0, the repeat of a closed call can be answered `placed`, and not `over`

- State: open
- Kind: distress
- Found by: an independent test of the fixes
- Test: none, since it takes real nodes of two releases

That was the answer to 3 of 34 repeats of calls that had been closed. It is not traced.
