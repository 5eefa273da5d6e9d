# An airliner at 10,000 m sets off a line that ends at 100 m

- State: fixed
- Kind: rules
- Found by: an independent test of the watch's work
- Test: `GeometryTest.alertsFollowTheTrueWayHoweverItIsSampled`

`cross` never asked for heights, and `enter` tested those of a way's ends apart from its course. Both, and `exit`, now judge only the `Leg` that lies within the zone's heights. An unknown height still raises.
