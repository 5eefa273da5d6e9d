# With no working archive, a user can push their own older deeds out of the audit log

- State: fixed
- Kind: data
- Found by: a review of the code
- Test: `AuditLogTest.withNoArchiveNobodyPushesOutTheirOwnDeeds`

The registry kept 2 MB of deeds, and whoever had more than an equal share lost their oldest.

The older half now goes to the `Overflow`: files that never change, on every node's disk. The registry lists one once a majority has it, so a reader
knows what it lacks. It asks the other nodes, answers 503 while one that may have it is silent, and states a gap only if none has it. Nodes copy what they lack every 10 s, and before one is removed.

No disk is endless, so in the end a flood must be refused or forgotten. A name with 2 GiB of deeds in a week is refused, and nobody else. That refusal has only a unit test.

On three real nodes, 8,000 long deeds were all read with a node down, through a node that had missed them, after a wipe, and after a restore.
**It costs** disk, and a file on a majority for each megabyte of deeds. Before `finalize`, replies still have `dropped_until`, since 0.12.0 cannot read the files.
