# After all nodes restarted in a storm, a track that lived on stray plots could double its ship

- State: open
- Kind: picture
- Found by: the audit
- Test: none that fails. A fix has yet to be shown on real processes, and passes `RestartInAStormTest.noObjectIsLiveTwiceForLong`

The test stops all trackers for 15 s, and then refuses most reports for 40 s. A ship's track then took one false plot, which made it look well fed, while the ship got a new track.

For 20 s after an overload, a ship's track with no fresh fix is now unconfirmed while it has leapt, or moves and has only just been found again. Both storms of 48 that had a long double now have none.
The audit's own run was not kept, and was not repeated. Starved clusters [still show doubles](untraced-doubles-under-faults.md).
