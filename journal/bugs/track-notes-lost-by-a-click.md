# One click deletes a colleague's note, typing is wiped, and a note shows on a namesake

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `panel.test.ts`

Removing a note now asks. The field is emptied only if it still holds what was sent. A note does not pass by identity to a track whose
identity is in conflict.
