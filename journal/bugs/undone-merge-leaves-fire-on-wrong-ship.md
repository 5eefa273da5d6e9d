# After a merge is undone, one ship's text of fire stays on the other

- State: fixed
- Kind: distress
- Found by: an independent check of a record of clients' requests
- Test: `AlertDeskTest.aTextGoesBackToItsShipWhenAMergeIsUndone`

Only the taking back of `identify` released an alert. A merge now counts as the same kind of tie (`Callers.labelOf`).
