# `nmea` sends a ship's old position as a dead-reckoned one

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `NmeaRelayTest.aPositionThatIsMarkedAsEstimatedIsOfThePresent`

It set the mark and did not move the position. It now does both. A casualty stays where it was last heard, with its true second,
and after a minute without speed or course.
