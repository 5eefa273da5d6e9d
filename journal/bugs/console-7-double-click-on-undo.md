# A double click on Undo dismisses the next correction

- State: fixed
- Kind: reads
- Found by: an independent test of the console
- Test: `corrections.test.ts`, "a double click on Undo"

The row went when the reply came, and the next row's cross slid under the pointer. A quicker second click sent a second undo, which was refused.

An undone row now keeps its place, and its button is off from the first click. The list shares the distress bar's guard against second clicks.
