# In a flood, distress in a body of over 32 KiB waits behind its sender's other large bodies

- State: open
- Kind: overload
- Found by: a review of the manual's limits
- Test: none that fails, since how long it waits depends on the machine

It remains of [the large body's bug](large-body-refused-with-its-distress.md), whose test shows the wait, and that nothing is lost by it.
A node reads a large body only in its sender's turn, and cannot find distress in bytes that it has not read. Smaller bodies and `/v1/calls` wait for no turn, and our own clients send distress apart.

Reading every body at once [swamped the event loops](c4-json-swamps-event-loops.md). No other fix has been tried.
