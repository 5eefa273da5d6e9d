# A watch list saves `Callsign:SVAB2`, which no feed reports

- State: fixed
- Kind: console
- Found by: an independent test of the clients
- Test: `orders.test.ts`

Any word before a colon passed for a kind of identity. The console now refuses a kind that no feed gives, unless it is in double quotes.
So does [the interface](interface-saves-unknown-kind-of-identity.md).
