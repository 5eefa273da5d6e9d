# Some texts that begin with MAYDAY are dropped, or read as a cancellation

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `AisSignalsTest.aSafetyTextMarksItsSenderForAWhile`

`MAYDAY SINKING NOT A FIRE DRILL` raised nothing, and `MAYDAY FIRE IN ENGINE ROOM FIRST REPORTED AS FALSE ALARM` cancelled. Any phrase of an exercise,
a relay or a cancellation outweighed the call, wherever it stood. `TESTAROSSA` counted as a test, and `S.O.S.` as no word.

Once a text has opened with MAYDAY or SOS and named a casualty, the rest cannot make it a relay, and cancels only in plain words. A drill that is
denied, or is only where the accident happened, does not count. Letters with stops between them are joined.

Cost: a doubtful text such as `MAYDAY FIRE IN ENGINE ROOM FALSE ALARM` now raises the alarm. These remain rules about English phrases, and no
collection of real texts was at hand. The tester's case and the earlier cases of invented distress pass with `decode`.
