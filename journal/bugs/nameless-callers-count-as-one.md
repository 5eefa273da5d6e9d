# Two nameless callers 1.2 km apart get one alert

- State: fixed
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `DistressSignalsTest.twoNamelessCallersAreOneOnlyWithinTheirCombinedError`

Their errors were added, as if both were at their worst. They are now combined as independent errors, so two calls that state none are one craft's within 1 km. Closer ones cannot be told from one caller's repeat.
