# `/v1/last-known` drops ships though there are fewer than 20,000

- State: fixed
- Kind: data
- Found by: an independent test of the feeds
- Test: `StatedLimitsTest.aNewerPositionTakesNoOtherShipsRoom`

Replaced rows counted as new, and 500 went at once. Now only the excess goes, so a full table is sorted at each change that adds a
ship.
