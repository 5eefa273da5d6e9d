# Other bounds of the overload tests were loosened when the design changed

- State: fixed
- Kind: tests
- Found by: a review of the tests' history
- Test: `TriageTest.aStuckSensorCostsItsSendersOthersNothing`, `TriageTest.distressIsTakenInClosedWaterAndBesideFalseDistressWhichIsBounded`

The stuck sensor's 55,000 saved rows are back. Distress is tested with no warm-up too, where other rows may wait the promised 3 s.

The rest stay. The checks of credit, of sharing by time and of "no row refused" in known water went with their mechanisms. The waits of 1,500 and 2,500 ms are within the promise.
