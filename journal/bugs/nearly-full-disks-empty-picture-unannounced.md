# With nearly full disks the picture freezes and then empties, while officers are told that it is live

- State: open
- Kind: overload
- Found by: an independent test of the core
- Test: none yet

Each report is refused at once, so no queue forms and the worker never counts as strained. Its tracker takes the refusals for silence, and all 48 ships were gone after 75 s. Only `/readyz` told. Such a shard should be shown as closed or stale. No fix has been tried.
