# A backlog that took seconds to drain was dated as new: AIS on a new connection, and Remote ID always

- State: fixed
- Kind: feeds
- Found by: an independent test of the clients
- Test: `BacklogTest.aBacklogThatDrainsSlowlyOnANewConnectionKeepsItsTrueTimes`, `DroneClocksTest`

Reports were saved up to 50 s too new. Each connection began with no memory of the ships, whose runs tell a slow backlog from live reports. `LinkClock` now falls back on
where the feed last had each ship.

A drone's old time was believed only in a burst's first second. It is now believed for as long as its delay keeps falling (`DroneClocks`). A wrong clock's delay does not fall, so that is found out in 3 s.
