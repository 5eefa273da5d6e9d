# A ship that states no size can take a nameless boat in line with her for her echo, which hides the boat

- State: open
- Kind: picture
- Found by: the `real-coast` scenario
- Test: `NeighboursEchoTest.soItIsIfScansHaveLongSeenBoth`

Her antenna lies between two echoes, her own hull's 110 m ahead and a boat's 80 m astern. She takes the nearer. The boat is then off the screen, and her own echo is a second live track.
A ship with her antenna forward, behind a boat, gives the same reports until a scan splits her hull or one of them turns. A right picture would show both echoes, and leave one of the three tracks unconfirmed.

[Two ways into this](ship-retakes-neighbours-echo.md) are closed, which ended the long doubles that it had given. They were tried on this scene too, and changed nothing: the boat was hidden for 70 s of 100.
A boat 80 m ahead of a ship that scans miss four times in ten was also hidden for over 20 s, in 6 to 12 runs of 40.
