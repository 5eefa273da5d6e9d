# The test of a ten-minute outage had only ships that were 10 km apart

- State: fixed
- Kind: tests
- Found by: a review of the tests
- Test: `OutageTest.afterTenMinutesShipsTwoKilometresApartAreShownOnceUnderNewIds`

Ships 2 km apart could be each other after ten minutes, so they get new ids, and the test had been moved apart to keep its ids. A second test now asserts what happens
at 2 km: each ship is shown once, under a new id. The tracker needed no change for it. See [the wrong ship after an outage](b1-wrong-ship-after-outage.md).
