# New refusals and Undo buttons appeared out of sight, and the next supervisor inherited them

- State: fixed
- Kind: reads
- Found by: an independent test of 0.9.0
- Test: `corrections.test.ts` in the browser: "each new Undo and refusal is in sight"

The list had room for three rows, and new ones came last. A row that is added or changes now scrolls into sight, and the last outcome stands below the list. Rows belong to the token that
made them, so a supervisor who signs in again still has them.
