# A node that has just missed a change can show a name older than a confirmed one

- State: open
- Kind: reads
- Found by: a reading of the registry
- Test: `NameWriterTest.aConfirmedNameIsShownByANodeThatHasYetToHearOfIt`

`NameDirectory.find` reads the node's own copy, as [`/v1/last-known` did](last-known-is-stale.md). That follows within about a second, and
a node that is cut off answers 503 after 1.5 s, unless it has `serve_in_minority`. It has not been seen on real processes.
Asking the controller at each read would add up to 100 ms to it, and fail it during each election. Streams cannot ask at all.
Confirming a name only once every node has it would let one dead node hold up each feed's names.
