# If all copies of one shard go back across a reboot, reads can call the lost time whole

- State: open
- Kind: reads
- Found by: a review of the records
- Test: `KeptObservationsTest.aShardWhoseCopiesAllGoBackNamesAGapThoughNoOtherRemembersIt`

This is what is left of [the gap that was not named](loss-without-vouch-names-no-gap.md). The loss shows only if there was a vouch, if another shard remembers a transfer, or if the log began after the time that the registry noted.
An old copy of a shard that exchanged nothing meets none of those. In the test, 100 of 600 reports are gone, and no gap covers them.

Renewing the registry's note would show it, at the price of a steady write to the controller. That has not been tried.
