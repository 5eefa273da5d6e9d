# Officers got the nodes' advice to programs, and some notes and fields misled them

- State: fixed
- Kind: reads
- Found by: an independent test of 0.9.0
- Test: `words.test.ts`; `playback.test.ts`, `links.test.ts` and `frozen.test.ts` in the browser

Statuses 404, 429 and from 500 up now have the console's own words. A refusal of an order keeps the node's reason. Notes in Playback go when the page, place, period or selection changes.
Its time fields took the browser's locale, and now have the form of every other time. Copy link says "Copied".
