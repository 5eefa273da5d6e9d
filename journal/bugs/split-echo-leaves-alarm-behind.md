# If the echo of a ship in distress splits for a minute while its transponder is silent, the ship can sail on and leave its alarm behind

- State: open
- Kind: distress
- Found by: an independent test of the distress fixes
- Test: `AlarmLifeTest.soDoesThatOfAShortOne`

A ship with no identity signalled once and sailed at 5 m/s. For a minute every scan gave a plot at each end. The tracker stops joining two plots that scan after scan sees apart, since they may be two boats.
The casualty then had [company](alarm-goes-on-with-close-companion.md), or was lost, and the single plots that followed were taken for the other boat's. The alarm stayed on the screen, at the wrong place.

The ends of a casualty are now joined for as long as they lie evenly about its course. `theAlarmOfALongShipGoesOnWithItThoughItsEchoSplitsForAMinute` shows that. In runs of the tracker alone, with plots good to 8 m:

| alarm left behind, of 20 runs | 60 m | 120 m | 250 m |
| --- | --- | --- | --- |
| Before | 15 | 20 | 20 |
| Now | 11 | 2 | 0 |

With a fix every 10 s, or at rest, it was never left behind. What remains was not traced. Most likely the track slides to one end of a short hull, and the other end then passes for a companion.
