# An incident lost an officer's acknowledgement once the alert had sounded again

- State: fixed
- Kind: reads
- Found by: an independent test of the operator's tools
- Test: `IncidentBundleTest.anAcknowledgementIsThereOnceAlsoIfItsAlertHasSoundedAgain`

An alert has only its current acknowledgement. Earlier ones now come from the audit log, as shelvings do. One in a request for many alerts may have been refused, so it is listed as `ask_to_acknowledge`.
