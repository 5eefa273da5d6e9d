# If the echo of a ship in distress splits for a minute while its transponder is silent, the ship can sail on and leave its alarm behind

- State: fixed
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

With a fix every 10 s, or at rest, it was never left behind.

## The fix

A trace showed the track sliding to one end of the hull, and the other end passing for a companion. One scan that is not joined is enough to start that. There were two ways to it:

- Noise hid the length or the lie of a short hull. A boat comes from somewhere, so for a casualty that has long been alone, a second plot that no track accounts for is now its own other end.
- An end that happened to fit the track was applied at once, as uncontested, before the scan's other plot was looked at. A casualty's plots now always wait for the whole scan.

| alarm left behind, with plots good to 10 m | 40 m | 60 m | 90 m | 120 m | 250 m |
| --- | --- | --- | --- | --- | --- |
| Before, of 60 runs | 60 | 46 | 44 | 31 | 0 |
| The first change alone, of 200 | 0 | 0 | 84 | 92 | 0 |
| Both, of 200 | 0 | 0 | 0 | 0 | 0 |

The cost was that [a lifeboat had no track](lifeboat-beside-casualty-has-no-track.md).
