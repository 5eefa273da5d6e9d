# On a quiet shard a takeover is taken for a long outage, and ships at anchor become unconfirmed

- State: fixed
- Kind: picture
- Found by: an independent test at scale
- Test: `TakeoverTest.silenceBeforeATakeoverIsNoOutage`

A new tracker took the newest report's time for the moment at which the last one stopped. It is now given the time of the shard's last record.

That alone would have made the reverse mistake. After a real outage, a second takeover would count the outage as each ship's silence, and end tracks.
So the last outage is kept beside the sensor models, as their format 2 (`TrackerSnapshot`). Format 1 is still read.
