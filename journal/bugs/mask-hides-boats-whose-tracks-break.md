# A boat that had sailed into a mask was lost for good when her track broke

- State: fixed
- Kind: picture
- Found by: independent tests of the cluster, the connectors and the console
- Test: `BoatsInMasksTest.boatsAreShownAgainAfterAGapAndTurbinesAreNot`, `BoatsInMasksTest.aBoatThatStopsDeadStaysOnTheScreen`, `BoatsInMasksTest.aBoatThatClosesAMaskedRoadAndRunsAlongItStaysOnTheScreen`, `BoatsInMasksTest.aBoatThatCallsAtATurbineIsShownAsSheLeaves`

After a minute's outage, six boats of six in a wind farm were on no screen. So was one that stopped dead, and one whose track jumped to a car. A gap in the radar's reports did the same, and so did a call at a turbine.

Her new track began in the mask, and was masked as a car's is. The rules that join it to her old one ran only for a track that was about to be shown.
They now run for masked tracks too. Where she gets a new id, `MissingBoats` and `Exchanges` show each track that may be hers. [The design](../radar-masks.md) has the counts, and what failed.
