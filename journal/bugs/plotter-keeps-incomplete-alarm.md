# A plotter's `PICTURE INCOMPLETE` never ended if `nmea` restarted, or the plotter was away at its end

- State: fixed
- Kind: feeds
- Found by: a review of the code
- Test: `NmeaRelayTest.aWholePictureIsStatedAtTheStartAndThenTwiceAMinute`

The end was sent once, and only by the process that had sent the alarm. It now goes with the first round, and then twice a minute.
