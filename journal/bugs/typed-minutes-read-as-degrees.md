# A typed position with a mark of minutes was read as decimal degrees

- State: fixed
- Kind: distress
- Found by: an independent test with positions as people type them
- Test: `position.test.ts`

`50.42'N 001.18'W` was read as 50.42°N 1.18°W, 17 miles from 50°42′N 1°18′W. Every mark was turned into a space, so a lone figure counted as degrees.

An angle's last mark is now kept, and an angle with too few figures for it is refused: the point may stand for the sign of degrees, or the mark may be a slip, and neither reading is safe.
The same goes for `50°42.30"N`. A southern latitude alone, such as `-12 12.123`, is refused as a northern one was.
