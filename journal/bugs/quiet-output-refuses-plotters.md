# While its area is empty, an output keeps ended connections until it refuses new ones

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `OutletTest.connectionsThatHaveEndedDoNotPileUpWhileThereIsNothingToSend`

Only a write noticed a close. Cutting off every peer that ends its sending would break those that still listen, so `Outlet` keeps
the newest 64 of them.
