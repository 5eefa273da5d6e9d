# A new alarm can be out of sight, or count as acknowledged already

- State: fixed
- Kind: distress
- Found by: an independent test of the console
- Test: `distress.test.ts`, "a new alarm comes into sight"

A scrolled bar did not show a new row. A beacon that started again after 12 minutes had the same track, and so kept its acknowledgement. So did the
next officer who signed in on the same tab.

A raised row now scrolls into sight, and rows keep their order. `/v1/emergencies` gives each track's time, and an alarm is raised again when that leaps
by five minutes, or when it comes back after it had ended. A change of officer clears the acknowledgements. An acknowledged alarm that ends now says
so, and stays until it is dismissed. The cost: a tab that slept for five minutes raises its alarms again.
