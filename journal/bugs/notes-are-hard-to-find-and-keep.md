# A ship's notes lie out of sight, and one that fails late loses its text

- State: fixed
- Kind: console
- Found by: trying the console as officers would
- Test: `panel.test.ts`

The top of the panel now counts the notes and leads to them. A note that fails after its panel or dialog has gone is quoted in the message. An alert's dialog can also acknowledge it.
