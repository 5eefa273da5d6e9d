# The alerts of a past moment cannot be listed if over 50,000 were open then

- State: fixed
- Kind: reads
- Found by: an independent test of the limits
- Test: `AlertsTest.aMomentWithTooManyAlertsForOneListIsListedInParts`

`/v1/alerts?from=…&to=…` answered 400 however short the span was. It now takes `parts` and `part`, which divide the alerts by their ids, and the refusal says so. Pages would need the archive in order, and a box cannot divide alerts at one place.
