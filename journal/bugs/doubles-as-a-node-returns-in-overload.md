# When a killed node returns to an overloaded cluster, a few ships are live twice for over 10 s

- State: open
- Kind: picture
- Found by: the audit
- Test: none in the suite; `audit local --storm 1000 --seed 418300 --upgrade-from OLD --faults backup upgrade kill backup` on three cores showed it in one run

The judge counted 10 such doubles. Of the eight that it printed, seven passed 10 s between 44 and 62 s after the kill, as the node came back: four in the scene `no-scan`, and three in `harbor`.
The eighth was in `corrected`, during a merge that got no answer. The nodes had under a core each. It is not traced, and how long they lasted was not measured.
