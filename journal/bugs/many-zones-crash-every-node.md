# With half the promised zones, one restart made every node crash again and again

- State: fixed
- Kind: stalls
- Found by: an independent test of the core
- Test: `ControllerTest.aRestartLogsLittleHoweverLargeTheState`

With 27 MiB of zones, each node that came to lead the controller exited. A process that leads for the first time makes the state's
version leap, in case all disks are old. It did so by logging the whole state as one entry, and an entry over 32 MiB is fatal.

At level 3 it logs only the leap. A log that is really behind the node's copy takes that copy in pieces, which count together, and a
checkpoint keeps those that have come. Raising the entry's limit would only have moved the crash.

Below level 3, 0.12.0 must read the log, so the state still goes in one entry, and zones are refused before they outgrow it. A state
that is already too large skips the leap until `finalize`, with a warning. If its log is behind as well, pieces are written all the
same, since 0.12.0 cannot lead with that state anyway.

Three nodes that 0.12.0 had left in the loop started on this release with their zones and observations, and again after `finalize`.
`FullClusterTest` restarts a real node at the limits.
