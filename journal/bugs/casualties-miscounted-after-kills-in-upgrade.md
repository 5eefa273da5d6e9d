# If a node is killed just as it first starts on 0.9.0's data, that data's silent casualties can get no alert

- State: open
- Kind: distress
- Found by: its test
- Test: `ReleasedDataTest.itAlsoFindsItsCasualties`, which fails only now and then

A node was started three times on data that was 90 minutes old, and killed after it had logged `leading group=-1`, `leading group=0` and `serving`. Killed within 0.15 s of each line, it then had no alert at all, in two runs of two.
Killed 0.4 to 3 s after, it had both, in four runs of four. With no kills, they have always been found.

It has not been traced. The first record after an outage may move the log's time on before a tracker has noted the outage. The next tracker would then take the casualties for silent for over 30 minutes, and end them before
`Watch` has raised their alerts. If so, it needs a stop of that length, and other silent tracks end too.
