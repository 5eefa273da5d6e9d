# An officer's MAYDAY leaves the map after 15 minutes

- State: fixed
- Kind: distress
- Found by: an independent test of the console
- Test: `OfficersCallsTest.aTrackStaysInDistressThoughItReportsCalmlyForAnHour`

A call lapsed unless it was repeated, which suits a radio's. Nothing repeats one that came by voice, so every long rescue lost its red symbol.

An alert that has an officer's call now never becomes stale, keeps its track in distress, and stays active if the track ends.
