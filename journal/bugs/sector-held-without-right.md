# An officer who has signed out, is disabled or has lost a sector's group still holds the sector

- State: fixed
- Kind: access
- Found by: independent tests of access and of the console
- Test: `SectorHoldersTest.signingOutFreesTheSector`

`/v1/sectors` went on naming such an officer, so a new alarm there sounded for nobody for 60 s. The right was checked only when the sector was taken.

Holders are now judged at each read: the token must still work, and still allow the sector. Clearing the row when a session ends would miss a token that
expires, since that writes nothing. The row stays, so an officer who gets the group back in the same session holds the sector again, unless relieved.

Each list costs one pass over the tokens' hashes. Only the holders' grants are decoded.
