# A search for "st maria" does not find ST. MARÍA-2

- State: open
- Kind: reads
- Found by: an independent test of the console
- Test: `SearchTextTest.aNameIsFoundWithoutItsPunctuation`

`SearchText` passes over accents, case and extra spaces, but not full stops or hyphens. An officer who has only heard a name cannot know those.
