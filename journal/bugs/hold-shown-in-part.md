# Showing a hold shows a part of its area, which Export incident then saves

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `incident.test.ts`

Show went to the middle at a fixed zoom. It now fits the hold's box. The question before a release names the hold, and a blank reason is
refused in words.
