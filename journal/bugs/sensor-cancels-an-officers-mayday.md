# A sensor's nameless cancellation ends an officer's MAYDAY nearby

- State: fixed
- Kind: distress
- Found by: a reading of the code
- Test: `OfficersCallsTest.aSensorsNamelessCancellationDoesNotEndALoneCall`

Both were nameless and within 750 m, so they were one craft's. No cancellation ends an officer's call now. One from the call's own track or identity adds a note, and her next call sounds again.
