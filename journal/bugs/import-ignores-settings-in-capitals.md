# An import ignores `RULES` and other settings in capitals

- State: fixed
- Kind: console
- Found by: an independent test of the clients
- Test: `orders.test.ts`

The zone was saved without its rules or limits of height. The console now reads the five settings in any case.
