# Editing a zone whose `rules` were null stopped the console's whole Areas panel

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `orders.test.ts`, "a zone whose empty settings are null, as mapping programs write them, can be edited"

A node takes null for an absent setting, and keeps it. The form's defaults covered only absence, and a rule's null limit was shown as 0. The console now drops such nulls as it reads a zone.
