# A single distress call is gone after 15 s, so a console that was away never shows it

- State: fixed
- Kind: distress
- Found by: a trial of the console in a browser
- Test: `AlarmLifeTest.oneCallHoldsForFifteenMinutesThroughCalmReportsAndTakeovers`

Any report without `emergency` ended an alarm 15 s after its signal. Feeds made up for that by marking later positions, but only on one connection.

The cluster now holds an alarm for 15 minutes, whatever calm reports come. To end it sooner, a report says `"nav_status":"distress_cancelled"`.
That is a status because the three bits of the emergency are full, and so no format changes.

The cost: a pilot who turns the knob through 7700 raises an alarm for 15 minutes. An officer can acknowledge it, but not remove it.
