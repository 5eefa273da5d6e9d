# `feed --late --zone` dates some rows an hour late when the clocks go back

- State: fixed
- Kind: feeds
- Found by: a reading of the feeds
- Test: `FeedTest.aLateRowOfTheRepeatedHourIsDatedByItsOrderAndNeverAfterItsArrival`

The reading nearer to the arrival was taken, even one in the future. A late feed now rules that one out, and else goes by the order of its rows, as a file does. A first row takes the second hour only if that is under 30 minutes ago.
