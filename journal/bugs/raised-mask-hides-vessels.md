# A mask that began above the sea hid the vessels under it, and "who was there" listed them

- State: fixed
- Kind: picture
- Found by: an independent test of the clients and connectors
- Test: `MaskTest.aVesselWithNoStatedHeightIsBelowAMaskThatBeginsAboveTheSea`, `PassagesTest.aVesselPassesUnderAZoneThatBeginsAboveTheSea`

A marine radar states no height, and an unknown height is within any zone. Rules put a vessel at 0 first, but masks and passages did not. Both now do.
