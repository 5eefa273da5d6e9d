# If the echo of a long ship in distress splits for a minute while its transponder is silent, the ship sails on and its alarm stays behind

- State: open
- Kind: distress
- Found by: an independent test of the distress fixes
- Test: `AlarmLifeTest.theAlarmOfALongShipGoesOnWithItThoughItsEchoSplitsForAMinute`

A ship of 60 to 250 m signalled once and sailed at 5 m/s. For a minute every scan gave a plot at each end. With no identity, the alarm stayed behind for good in 55 runs of 60.
With a fix every 3 minutes it did in 34 of 60, to the end of the run. With a fix every 10 s, or at rest, it never did. The alarm stays on the screen in every case. These were runs of the tracker alone.

By reading, `Straddles` stops joining two plots that scan after scan sees apart, since they may be two boats. The casualty then has [company](alarm-goes-on-with-close-companion.md), or is lost, and the single plots that follow
are taken for the other boat's. The same plots would come from a boat that takes the crew off and leaves. A fix must tell the two apart by the ends lying evenly about the course. None has been tried.
