# While scans are missing, a false flight goes live on two ships' plots in a row, and counts as a ship's double

- State: fixed
- Kind: picture
- Found by: the simulated cluster of 200 nodes, once other changes had drawn its run anew
- Test: `ClusterSimulationTest.keepsEveryPromiseOnTwoHundredNodes`

**How it showed.** A nameless track flew through a harbor at 150 m/s, and was live for 13 s, 3 km from the ship whose plots had begun it.

**The cause.** After a stall many ships' plots fit no track, while their radar's learnt density of strays is still that of a clear sky. So plots 170 and 320 m off the flight's course counted as foretold.
`Foresight` allowed for that while scans are missing, but not once two scans in a row had given a plot. Among ships, two in a row is chance.

**The fix.** While scans are missing, a sharp plot off the course earns a flight nothing until six scans in a row have seen it. It loses nothing either, so a real flight that is live stays so in a turn.
[Other false flights](stray-flight-lives-on-clutter.md) remain.
