# On starved cores, the audit's sender posts its backlog as one body, and calls the 413 untrue

- State: open
- Kind: tests
- Found by: the audit
- Test: none in the suite; `audit local --storm 1000 --seed 418300 --upgrade-from OLD --faults backup upgrade kill backup` on three cores showed it in one run

Seven bodies of 10,818 to 17,893 lines got 413, which the judge counted as 106,700 untrue refusals. `Sender.run` should split what is due.

Three ships of `corrected` had no report saved for 83 s around then, so the judge also found that three undos showed nothing. It should ask that only of an object whose reports were saved.
