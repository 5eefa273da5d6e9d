# A restart of `nmea` gives targets' numbers to other boats at once

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `NmeaRelayTest.aRestartGivesNoNumberToAnotherBoat`, `NmeaRelayTest.theNumberOfABoatThatLeftDuringARestartRestsToo`

`TrackNumbers` started from 0. Numbers cannot follow from ids, since many plotters take only 100 or 1,000. `nmea` and `asterix` now save them before each round, which costs a write with fsync. A file that is over a minute old is ignored.
