# An alert's open log lacks a colleague's close, and shelving leaves no line

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `shared-alerts.test.ts`

The log fell back to the alert as it was opened. It now reads the closed one. The console writes each shelving into the alert's notes, which
an incident also has.
