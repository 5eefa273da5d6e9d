# An upgrade in a storm can show objects twice for 12 to 49 s

- State: open
- Kind: picture
- Found by: the audit
- Test: none yet

Only [a milder run](f2-storm-doubles.md), of 10 s, was written down. No record was kept, so the cause is unknown, and no fix has been tried.

Start from `audit local --storm 1000 --seed 418300 --upgrade-from OLD --faults backup upgrade kill backup`. Keep the record of a run that fails, and replay it through the tracker.
