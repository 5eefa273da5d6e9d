# An acknowledged call that heads the list, or a rule's emergency, has no button

- State: fixed
- Kind: distress
- Found by: an independent test of the console
- Test: `storm.test.ts`, "a rule's emergency stays in sight once it is acknowledged"

The buttons were left out if the call was the first row, though the list can be scrolled. They are now always there, also for a rule's emergency.
