# A ship that passed a zone before its schedule began is called for entering it

- State: fixed
- Kind: rules
- Found by: an independent test of the watch's work
- Test: `GeometryTest.alertsFollowTheTrueWayHoweverItIsSampled`

The schedule was asked only about the present. The way between two updates is now [clipped](cross-ignores-height.md) to the zone's hours too, so a passage in its last minutes that is reported afterwards does raise.
The seeded test showed that holds of `exit` and `cross` must outlast the hours until the track's next update: 8 of 4,000 flights were at the edge when they ended.
A passage [before a zone was put](passage-before-a-zone-was-put-raises.md) had a cause of its own.
