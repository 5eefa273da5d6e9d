# A shelved alert sounds for everyone at once when it returns

- State: fixed
- Kind: console
- Found by: trying the console as officers would
- Test: `routing.test.ts`

Its wait counted from its first raising. It now counts from the version that ended the shelving. An alert does not record that time, so a console that was opened since then still counts from the raising, and sounds too early, never too late.
