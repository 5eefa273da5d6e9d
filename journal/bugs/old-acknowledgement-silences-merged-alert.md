# An acknowledgement of a merged alert silences words of trouble that came after it

- State: fixed
- Kind: distress
- Found by: an independent check of a record of clients' requests
- Test: `AlertDeskTest.anAcknowledgementOfAMergedAlertCoversNoLaterWords`

The gateway acted on the survivor with its newest version. It now names the merged alert, and the survivor judges the action by the version in which it took that in.
