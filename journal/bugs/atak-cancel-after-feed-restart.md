# ATAK's cancellation is lost if it names no sender and the feed has not heard its alert

- State: open
- Kind: distress
- Found by: reading the fix of [a related bug](atak-cancel-after-reconnect.md)
- Test: `CotAlertTest.aCancellationFindsItsSenderThoughItsAlertWasNotHeard`

A feed knows whose an alert is only in memory. After a restart, or at a second feed, a cancellation that has only the alert's phone number goes to nobody.
The false alarm then ends by time, 15 minutes after the last marked position. No call is hidden.

Nothing was tried. The cancellation has the sender's callsign, but callsigns are shared, and a wrong match would end a true alarm. It was not run on real processes.
