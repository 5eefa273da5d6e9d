# A search made in an outage leaves its error over the distress bar for good

- State: fixed
- Kind: distress
- Found by: an independent test of the console
- Test: `distress.test.ts`, "a search that failed"

A poll forgot its answer when its path differed from the last one answered. With none answered and none asked, the two were equal, so the error stayed.
It now compares with the last one asked.
