# A call is answered `placed`, but no list has its alert for 2 s

- State: fixed
- Kind: distress
- Found by: an independent check of a record of clients' requests
- Test: `AlertDeskTest.aCallIsAnsweredOnlyOnceItsAlertIsPublished`

The new alert waited for one that had already come. An arrival now ends the wait, and the gateway answers only once the alert is published.
