# A fast sensor's resent cancellation ends a later call from another place

- State: fixed
- Kind: distress
- Found by: an independent check of a record of clients' requests
- Test: `DistressSignalsTest.aFastClocksResentCancellationEndsNoCallFromAnotherPlace`

It was pinned to the place of the alert that stood then, and so passed for another ship's. A repeat is now known by what it states itself.
