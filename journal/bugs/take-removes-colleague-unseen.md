# Taking a sector removed a colleague who had just taken it, and nobody who was relieved was told

- State: fixed
- Kind: console
- Found by: a trial of the console
- Test: `SectorHoldersTest.aTakeWithAConditionRelievesOnlyTheHolderThatItNames`, `orders.test.ts`

The console now says which holder it has seen, and the controller decides on that.
A console whose officer loses a sector to a colleague says so until that is dismissed.
