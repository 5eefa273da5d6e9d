# After a restart under overload, an accurate radar's plots were moved by 375 m, and a quarter of a harbor was shown twice

- State: open
- Kind: picture
- Found by: the audit
- Test: none yet. It was seen once, in `audit local --storm 1000 --seed 418300 --upgrade-from OLD --faults backup upgrade kill backup` on three cores.

The nodes of a 0.9.0 cluster were stopped and started on 0.10.0, and were overloaded for most of a minute. About 80 s after the stop, one of the harbor's two radars began to start tracks
375 m from its plots: one that was sent at -0.00815, -90.00197 was published at -0.01141, -90.00286. Its other plots went to ships at that distance from their own.
Up to 147 of the 625 ships had two live tracks, and 64 still did two minutes later, when the run ended.

The radar had no error, so this is a false [correction](../radar-alignment.md). The ships lie on a grid of 70 m, and 375 m is five steps by two. `Aligner` refuses a pure shift and `BiasJump` makes one,
so that is the likelier cause. The same reports, replayed through `track` with no overload, give no jump.
The build did not yet have the rule against chance matches at a radar's rim. Nothing has shown that the rule cures this.

A later run with that rule (`--seed 417004 --faults kill pause move-cells empty-disk partition kill-all`) showed one ship of the harbor twice for over 10 s, in the overload after all nodes restarted. Its cause was not found.
