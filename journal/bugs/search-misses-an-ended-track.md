# A search by part of an identity can miss an ended track, and not say that it is incomplete

- State: open
- Kind: reads
- Found by: the audit
- Test: none in the suite; `audit local --storm 1000 --seed 418300 --upgrade-from OLD --faults backup upgrade kill backup` on three cores showed it in one run

Five searches for `4002500` lacked an ended track that had been live as `mmsi:240025004` about eight minutes before. The one reply that was examined had 8 tracks, a limit of 1,000, and no `searched_from` or missing shard.

It is not traced. The track began just after an upgrade. A supervisor merged another track into it, got no answer, and undid that. Its last update, `ended`, has no `identity`, though the one before has.
