# After a restore, the console's export said that all observations were kept

- State: fixed
- Kind: console
- Found by: an independent test of the clients
- Test: `playback.test.ts`

The page read `oldest` and dropped `gaps`. It now names those of the period, and warns of those of the period's alerts.
