# A nameless aircraft that comes into view squawking 7700 leaves a new alarm with every scan

- State: fixed
- Kind: distress
- Found by: an independent test of the tracker
- Test: `AlarmLifeTest.aNamelessFlightThatComesIntoViewInDistressHasOneAlarm`

Its first plot was shown at once, and other rules took a shown track to have a known course. So the second plot fitted nothing, and the first was no
longer kept as a stray from which a flight can be found.

Those rules now pass over a track that only its alarm has on the screen (`Track.isShownUnproven`). Once the flight is found, it gathers the
alarms of its first plots. Until then, for a few scans, each has its own. A first plot that lies in another shard's cell is not gathered.
