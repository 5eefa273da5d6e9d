# After all nodes restarted in a storm, a track that lived on stray plots could double its ship

- State: fixed
- Kind: picture
- Found by: the audit
- Test: `RestartInAStormTest.noObjectIsLiveTwiceForLong`

The test stops all trackers for 15 s, and then refuses most reports for 40 s. A ship's track then took one false plot, which made it look well fed, while the ship got a new track.

For 20 s after an overload, a ship's track with no fresh fix is now unconfirmed while it has leapt, or moves and has only just been found again. Both storms of 48 that had a long double now have none.

The audit's own run, `local --storm 1000 --seed 418300 --faults backup upgrade kill backup`, was repeated on three cores, once from 0.9.0 and once from 0.12.0. Neither showed an object twice.
The first found [changed trails](upgrade-from-0-9-changes-last-trails.md). The second found [a note added twice](old-note-repeated-after-upgrade.md), and eight lone cancellations that left no alert while nodes of 0.12.0 still ran, as that release has it.

Starved clusters [still show doubles](untraced-doubles-under-faults.md).
