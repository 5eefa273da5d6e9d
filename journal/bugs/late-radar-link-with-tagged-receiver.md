# A right radar clock on a late link was corrected, though a tagged satellite receiver there was as late

- State: fixed
- Kind: feeds
- Found by: an independent test of the fixes
- Test: `RadarTargetsTest.butNotIfASatelliteReceiverOnItsLinkIsAsLate`

It came with [the fix of slow clocks](radar-clock-a-little-slow.md), and was never released. The link's delay was looked for only under the radar's own tag. It now falls back to the link and then the host, as the radar's place does, and `ZDA` counts too.
