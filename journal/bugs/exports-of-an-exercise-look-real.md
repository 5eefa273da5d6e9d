# Nothing that is exported from an exercise says that it was one

- State: open
- Kind: console
- Found by: an independent test of the console
- Test: none, since it takes a browser and an exercise, and no export has a field for it yet

A replay is dated at the present time, so a practice distress reads as a real one of today. That holds for every file, the incident's bundle too. The sign-in page has no banner either.
Only `/v1/map` tells of an exercise, and only the console's frame reads that.
