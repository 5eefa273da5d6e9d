# Closing an alert that has just been merged gets 200, but nothing is kept

- State: fixed
- Kind: distress
- Found by: an independent check of a record of clients' requests
- Test: `AlertDeskTest.aSilentShardHoldsUpNoCallAndItsAlertTakesOverLater`

The gateway passed every action but a close on to the survivor, and answered as if it had. Nobody may close an alert unseen, so this gets 409, as does any action whose survivor is gone.
