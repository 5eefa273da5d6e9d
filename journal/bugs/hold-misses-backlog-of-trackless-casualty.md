# A casualty with no track was held only at its last place, if its positions came in a backlog

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `HoldsTest.aCasualtyWithNoTrackIsHeldWhereItCalledFromAndWhereSatellitesHeardIt`

Three of a beacon's five late positions were in no hold. Holds followed trails, and sampled an alert's place every 10 s.
An alert now keeps up to sixteen boxes around its calls' other positions (`DistressSignalsTest.anAlertKnowsEveryPlaceThatItsCasualtyHasCalledFrom`),
and holds also read the late positions of its identity. An older call from a new place costs a version of the alert.
