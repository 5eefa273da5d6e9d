# Direction finders are not in the list of sensors, so a dead one is not noticed

- State: fixed
- Kind: feeds
- Found by: an independent test of the console
- Test: `SensorWatchTest.aDirectionFinderIsListedAndIsDeadOnlyIfItsBearingsWereSteady`

Bearings were left out on purpose: most finders are silent unless someone calls, which no listener can tell from death. They are now counted, and a finder's silence is judged once it has sent steadily for ten minutes.
This begins with `finalize`, since 0.12.0 would call a finder dead after each call.
