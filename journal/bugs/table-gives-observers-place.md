# Of two columns for one value, a table's wrong one was read with no note

- State: fixed
- Kind: distress
- Found by: an independent test with files as people publish them
- Test: `CsvHeadingsTest.aLogOfWhatAShipHearsGivesEachCraftItsOwnPlace`

A ship's log of what she hears has her own `lat` beside `target_lat`. Every target was put at the observer, a man overboard too, 14 km from him.
A fleet's table with `user_id` beside `vessel_mmsi` made all ships one, and its beacon raised nothing. `CsvColumns` looked for each column by itself, and took a plain heading before one with an owner.

The identity is now found first, and its owner's columns win. If the row also shows a second craft, only the time, a squawk and an emergency are read from outside that owner's columns, since a plain `sog` or `status` is then the observer's.
`userid` and `icao` are read only for lack of anything better. What is passed over is named. Where the headings do not tell, `CsvRivals` compares the cells of each row, and refuses the table if they disagree.

Refusing by the headings alone was considered, but many exports repeat the position under two names. The first version took `Lat (min)` for a rival of `Lat (deg)`, which an older test caught.
An independent test then found seven made-up tables that it misread or refused, and 0.14.0 did not: `target_x` beat `lat`, any second place dropped a plain `nav_status`, and 0,0 counted as a rival's place.
A second craft now takes the word *target*, or a speed or course that is given twice too (`CsvHeadingsTest.aColumnThatIsNoRivalCostsNeitherThePlaceNorTheDistress`).
