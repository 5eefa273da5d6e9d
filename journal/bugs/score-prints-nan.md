# `score` printed NaN, and no reason, for a truth file whose times were in seconds

- State: fixed
- Kind: tests
- Found by: a trial of the command
- Test: `RecordedSceneTest.saysSoIfTheTruthsTimesCannotBeCompared`

It now refuses a time that is no whole second, and a file that has none within the observations' span, and says what it expects. A figure with nothing to divide by is a dash.
