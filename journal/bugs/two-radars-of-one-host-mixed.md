# Of two marine radars behind one address, one's targets are placed from the other's position

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `RadarTargetsTest.twoRadarsBehindOneAddressKeepTheirOwnPlaces`

One object for each host or source held place, heading, clock and targets. Targets and clock now belong to a `Talker`. `OwnData`
keeps each device's place and heading, and gives a radar those of its own source, else its link, else its host. If they disagree,
the target is skipped by name.
