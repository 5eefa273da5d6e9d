# Behind 200 waiting alerts, an acknowledged distress call has no row

- State: fixed
- Kind: distress
- Found by: an independent test of the console
- Test: `storm.test.ts`

It could not be noted or closed, and shelved alerts dropped off likewise. The list was cut after 200 rows of one order. Now every call is
listed, and the waiting, acknowledged and shelved have 200 rows each, with a button for more. Shelved alerts come last.
