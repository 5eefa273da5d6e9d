# A nameless jet that flies faster than about 400 m/s is never shown

- State: fixed
- Kind: picture
- Found by: an independent test of the tracker
- Test: `FlightsTest.aFlightThatTurnsUnderAClearSkyIsLive`

`FastStarter` joined strays only within the reach of 350 m/s. Where that finds fewer than four, it now looks as far as 700 m/s reaches. Of jets at 400 to 650 m/s under one radar, 15% were
on the screen, and now 99.9%.

It does not look that far in a crowd of strays, where the wider search would line up false flights. A jet that is already tracked goes on through one.
