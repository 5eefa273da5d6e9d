# The Java client's view does not say which tracks are in distress

- State: fixed
- Kind: distress
- Found by: an independent test of the clients
- Test: `ViewTest`, through `Screen.assertShows`

The node sent the flag, and `ViewReader` masked it off, and used the same bit for "unconfirmed". `Track.inDistress` now has it. `flags` keeps its
meaning, since programs may test it, and says what it holds.
