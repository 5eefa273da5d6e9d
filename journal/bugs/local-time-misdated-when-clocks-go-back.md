# With `--zone`, the hour that comes twice is dated an hour early

- State: fixed
- Kind: feeds
- Found by: an independent test of the clients
- Test: `AsSavedTest.theHourThatComesTwiceIsToldByTheOrder`

The earlier offset was always taken. The one that lies nearer to the time before, or to the arrival, now is, and a note says so.
