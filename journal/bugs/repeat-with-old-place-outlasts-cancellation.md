# If a ship's call with a sharp but wrong position comes both as a call and as a report, her cancellation ends only one of its two alerts

- State: open
- Kind: distress
- Found by: an independent test of the fixes of distress
- Test: `DistressSignalsTest.aCallWithAWrongPlaceAndItsRepeatAsAReportHaveOneAlert`

The call goes to her track, and the report starts another. The same messages come from a casualty at the stated place and a calm namesake near by, whose cancellation [must not end that alarm](namesake-within-12-km-ends-reported-distress.md).
So the alarm is kept, with a note, until a cancellation from there or an officer ends it. DSC through `feed`, whose positions are rough, was cancelled whole in 16 cases of 16.

In either reading the call and the report are one casualty's, so one alert would do if it could name both tracks. An alert has one track, and putting it on either leaves the true casualty unmarked in one of the readings.
So both alerts stay until an alert can have two. That has not been tried.
