# A ship at rest with no echo, within 30 m of a busy road, is still drawn along it in about one run of ten

- State: open
- Kind: picture
- Found by: variants of a test
- Test: `BoatsInMasksTest.notOneShipInAThousandIsDrawnAlong`

This is left of [cars-draw-a-resting-ship-along](cars-draw-a-resting-ship-along.md). A car that is within 20 m as her first fix comes may be she, with a false speed. And she yields a plot only to a car's track that bids for it. In the two runs that were traced she took four plots in a row and went on with the car, probably because its own track had just broken.

Refusing her all plots would leave her own echo to a second track when it first appears.
