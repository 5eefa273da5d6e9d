# A drone's serial swallowed the IMO number pasted after it, and the page said "Saved."

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `orders.test.ts`

A field of one line turns line ends into spaces, which a serial may have. The fields now keep line ends. Those, tabs, commas and semicolons end any
identity that is not in double quotes, and so does whatever looks like the next one. Saved exceptions are shown quoted where they need it. Nine digits
after an unknown word, as in `mmis:`, are refused.
