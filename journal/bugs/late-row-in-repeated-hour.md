# `feed --late --zone` dates some rows an hour late when the clocks go back

- State: open
- Kind: feeds
- Found by: a reading of the feeds
- Test: none yet

A live feed takes the reading that is nearer to the arrival, which is wrong for a row of the first hour that is over 30 minutes
old. It has not been reproduced.
