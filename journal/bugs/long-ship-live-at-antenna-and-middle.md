# A long ship under way can be live both at her antenna and at her middle for over 10 s

- State: fixed
- Kind: picture
- Found by: an independent coast of 30,000 objects, with no fault
- Test: `NamedShipsLiveOnceTest.aLongShipIsNotLiveBothAtHerAntennaAndAtHerMiddle`

Five of [19 long doubles](unfed-flight-stays-live.md) were ships of 260 to 390 m, whose antenna is 100 to 140 m from what radar sees. Three also repeat an old speed and course.

An echo was taken for a ship's only along her stated course, and at her stated velocity. With an old course it is at neither. Now [the rule for close tracks](../two-only-while-shown-two.md) leaves only one live.
Of 1,000 voyages like the test's, 24 had a long double before, and none of 2,000 has now. The cost is that a ship with no echo and no heading is unconfirmed while a nameless boat keeps within her length, in clear water.
