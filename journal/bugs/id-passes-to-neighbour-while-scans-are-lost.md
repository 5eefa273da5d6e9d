# While half or more of a moving crowd's reports are lost, a track can pass to the next ship, and count as a double for up to 16 s

- State: open
- Kind: picture
- Found by: replays of the audit's harbor
- Test: none in the suite; it showed for one of 625 ships in 5 of 18 [replays](../missing-scans.md) with bodies dropped at random for a minute

A track takes four or five plots of a neighbour 70 m off, and then goes back or on. The neighbour meanwhile gets a new track. The two lie on different ships, so no ship is drawn twice.
But the audit gives a track to the object of most of its last nine reports, and with so few reports that takes over 10 s to change.

Most such cases were false merges, and are fixed. Three of the five that are left follow an outage of 45 s: a new track begins on the plots of a named ship, whose own track awaits its fix, and moves to
the next ship once that has come. The other two are not traced.
