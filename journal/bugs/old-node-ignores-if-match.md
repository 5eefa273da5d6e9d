# During an upgrade, a node of 0.12.0 saves a zone despite a stale `If-Match`

- State: open
- Kind: console
- Found by: an independent test of access
- Test: none yet

Seen once. That release knows nothing of the header. The console reads through upgraded nodes only, but may write through any.
