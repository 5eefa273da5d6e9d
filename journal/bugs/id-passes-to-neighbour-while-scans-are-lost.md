# While half or more of a moving crowd's reports are lost, a track can pass to the next ship, and count as a double for up to 20 s

- State: open
- Kind: picture
- Found by: replays of the audit's harbor
- Test: none in the suite; it showed for one of 625 ships in 4 of the 21 [replays](../missing-scans.md), all with bodies dropped at random for a minute

A track takes four or five plots of a neighbour 70 m off, and then goes back or on. The neighbour meanwhile gets a new track. The two lie on different ships, so no ship is drawn twice.
But the audit gives a track to the object of most of its last nine reports, and with so few reports that takes over 10 s to change.

A track that has gone unseen for 10 s now reaches less far. What is left comes from shorter gaps, late plots and young tracks. A scan that comes in pieces is assigned piece by piece, so a
track whose own plot is in a lost piece is free to take another's. Holding a crowd's pieces back until the scan has passed was not tried.
