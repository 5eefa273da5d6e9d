# Cars on a coast road drew a ship at rest, or a silent casualty, hundreds of metres along it

- State: fixed
- Kind: picture
- Found by: a trial of radar masks, and an independent test of the connectors
- Test: `BoatsInMasksTest.noCarDrawsAShipAtRestAlongTheRoad`

She lay 15 to 60 m from the road, and gave no echo. It took no mask, and any stream of passing boats would do. Her track was lost in three ways: it won the plots of a car, a car's track took her first fix, or a new track 500 m away was taken to carry hers on.

A nameless craft that has come from elsewhere is now known apart from a ship whose fix says that she is at rest (`Identities.passesBy`). It keeps its plots, and does not take her fix. A ship with no echo is carried on only where her fix is.

| runs of 40 in which she was drawn over 100 m | 15 m off | 30 m | 60 m |
| --- | --- | --- | --- |
| Heard every three minutes, with a mask | 30, then 6 | 30, then 3 | 20, then 0 |
| With none | 36, then 9 | 32, then 3 | 29, then 0 |
| A silent casualty, with none | 17, then 4 | 13, then 0 | 3, then 0 |

At first any craft under way was refused such a fix. That left only two runs in each cell, but doubled five boats in 4,000 small worlds, whose transponders falsely stated rest.
So a craft that was within 20 m of the fix is spared, until a second fix bears the first out. [That is left](car-with-no-track-draws-a-resting-ship.md).
