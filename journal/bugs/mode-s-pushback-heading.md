# An aircraft in a pushback is tracked as if it moved nose first

- State: fixed
- Kind: feeds
- Found by: an independent test of the formats
- Test: `ModeSDecoderTest.aHeadingOnTheGroundIsNoCourse`

The surface angle was always taken for a course. It is now left out once the operational status says that it is a heading.
