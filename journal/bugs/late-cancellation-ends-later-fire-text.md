# A late cancellation ends a later text of fire, if a routine text followed that

- State: fixed
- Kind: distress
- Found by: an independent check of a record of clients' requests
- Test: `DistressSignalsTest.aLateCancellationEndsNoneOfTheTextsThatFollowedIt`

A case kept only its last text. It now keeps eight, the gravest among them, and all that follow the cancellation go into the new alert.
