# Two nameless craft that every sensor sees as one echo are shown as one

- State: unavoidable
- Kind: picture
- Manual: picture.md
- Found by: the `harbor` scenario
- Test: `SizeTest.twoBoatsThatOnlyOneRadarResolvesStayTwo`

A radar gives one plot for all that lies within its beam and its range cell, which is some 20 to 30 m. A plot has no size. If neither craft has a transponder, and no sensor has told them apart, their reports
are those of one craft between them. A tracker that showed two would show every lone boat twice.

The test holds the other side: one sensor that resolves them is enough. Where one does so only now and then, [a boat can still be missing](f6-real-radar.md).
