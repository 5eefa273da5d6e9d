# An action on an older version ends or silences a new call that has sounded the alert again

- State: fixed
- Kind: distress
- Found by: an independent check of a record of clients' requests
- Test: `DistressSignalsTest.aCloseOfACancelledAlertEndsNoCallThatHasRevivedIt`

Only a rise in priority or kind refused actions on earlier versions. Whatever sounds an alert again now does.
