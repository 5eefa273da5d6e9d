# ATAK's cancellation is lost if it names no sender and the feed has not heard its alert

- State: fixed
- Kind: distress
- Found by: reading the fix of [a related bug](atak-cancel-after-reconnect.md)
- Test: `CotAlertTest.aCancellationFindsItsSenderThoughItsAlertWasNotHeard`, `CotAlertTest.itGoesByACallsignOnlyIfNothingSpeaksAgainstThat`

A feed knows whose an alert is only in memory. After a restart, or at a second feed, a cancellation that had only the alert's phone number went to nobody, and the false alarm stayed for 15 minutes.

The cancellation has the sender's callsign. Callsigns are shared, so the feed takes it only if just one craft on that connection has it, was last within 500 m of the cancellation's point, and has no alert that the feed knows under another name.
With a real feed that had not heard the alert, 0.9.0 kept the alarm and this version ended it. The events were written by hand; ATAK itself was not run.

In any other case the alarm still stays, since a wrong match would end a true one.
