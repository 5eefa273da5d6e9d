# A table's `Target status` or `GPS status` is read as a ship's navigational status

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `CsvHeadingsTest.theStatusOfSomethingElseIsNoDistressAndIsNamed`, `CsvHeadingsTest.anotherStatusHidesNoDistress`

A 14 in such a column raised a SART. The column also took the place of a real one with a longer heading, such as `Nav. status code`, whose 14 then raised nothing.

A heading that says "navigational" now comes first. A plain `status` counts only alone, or as that of the AIS or the ship. Any other is named as not understood.
