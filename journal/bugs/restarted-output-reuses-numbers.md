# A restart of `nmea` gives targets' numbers to other boats at once

- State: open
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `NmeaRelayTest.aRestartGivesNoNumberToAnotherBoat`

`TrackNumbers` starts from 0, and the outputs keep no state. Numbers cannot follow from ids, since many plotters take only 100 or
1,000. A fix needs a file for each output. None was tried.
