# The audit failed a sound cluster, since it held playback to today's names

- State: fixed
- Kind: tests
- Found by: the outside audit
- Test: the audit's `local --faults calm move-cells backup`

Playback has given [the names of its time](console-18-rename-changes-the-past.md) since 0.8.0, but the audit still wanted the newest, and named 44 breaches.
It now holds playback to the name at its `to`, with the same 3 s. That record then passed.
