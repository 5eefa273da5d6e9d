# If a sender's clock is fast, a repeated cancellation ends a later call

- State: fixed
- Kind: distress
- Found by: an independent check of a record of clients' requests
- Test: `AlertsTest.aCallIsDatedByItsTimeAndItsAgeHoweverOld`, `DistressSignalsTest.aFastClocksCancellationEndsNoLaterCallOfThatSensorHoweverLateItComes`

A time that lay ahead was replaced by that of arrival, anew at each attempt. See [what has ended](../whose-signal.md#what-has-ended).
