# If nodes that booted from old disks are restarted while a shard waits for the others, ships can stay on two shards and be misplaced

- State: open
- Kind: data
- Found by: an independent test of the fixes
- Test: none yet

Three of four nodes booted from old disks, and a shard logged `awaits-shards`. Restarting those nodes ended the wait, since the sign of a reboot is kept only in memory (`Recovery.spansReboot`).
All ten ships that had crossed an edge were then over 200 m off, as in [the bug that the wait fixed](track-on-two-shards-after-vouch.md).

No fix has been tried. A start from unproven disks now begins a new era, so a worker could also wait whenever its term's era is above that of its last record.
