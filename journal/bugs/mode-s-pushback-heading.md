# An aircraft in a pushback is tracked as if it moved nose first

- State: fixed
- Kind: feeds
- Found by: an independent test of the formats
- Test: `ModeSDecoderTest.aHeadingOnTheGroundIsNoCourse`

The surface angle was always taken for a course. It is now left out once the operational status says that it is a heading.

The first fix had the bit the wrong way round, as an old release of dump1090 has it. Later releases cite DO-260B 2.2.3.2.7.2.12 for 1 as the heading.
