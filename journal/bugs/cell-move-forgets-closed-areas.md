# A ship's id could pass to a neighbour if its cell moved while overload had closed the area

- State: fixed
- Kind: picture
- Found by: a review of the journal
- Test: `ThinnedWaterTest.norDoesItIfTheirCellMovesThen`

A takeover kept [the closed areas](ships-doubled-in-deep-overload.md), but a cell's new owner took the gap for a silence, and gave the id to whatever lay on its course.
The parcel that moves a cell now ends with those areas. 0.12.0 passes over them.
