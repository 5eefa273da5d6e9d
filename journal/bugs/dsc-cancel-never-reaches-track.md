# A cancelled DSC alert stays on the screen for half an hour if the boat has no AIS

- State: fixed
- Kind: distress
- Found by: an independent test of the formats
- Test: `AisSignalsTest.onlyAShipsOwnAcknowledgementCancelsItsAlert`, `onlyTheCancellationOfADistressIsPassedOn`

A cancellation only cleared the decoder's memory. By DSC, text or CoT it now gives an observation with the status `distress_cancelled`, which ends the
alarm and starts no track. A coast station's acknowledgement that comes after it no longer raises the alarm again.
