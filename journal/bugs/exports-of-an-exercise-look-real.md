# Nothing that was exported from an exercise said that it was one

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `playback.test.ts`, `IncidentBundleTest.onlyThatOfAnExerciseSaysThatItWasOne`

A replay is dated at the present time, so a practice distress read as a real one of today. Only the console's frame knew of the exercise.

The name of each file that the console saves now begins with EXERCISE. Tracks, alerts and an incident's bundle also say so inside, and so does the bundle's player.
Observations have only the name, since they must stay lines that can be replayed.
