# With two radios on one UDP port, a ship's exact position can wipe out another ship's alert

- State: fixed
- Kind: distress
- Found by: a reading of the code
- Test: `AisSignalsTest.anExpansionDoesNotTakeBackTheAlertThatAnotherLinkBroughtBeforeIt`

An expansion replaces its rough alert if that is the last row and has not been sent. The decoder only checked that the last row was some alert. If another radio's had come in between, that one was taken back.

It now checks the caller, the ship and the kind too. With a real feed and node, 0.9.0 lost an alert and this version showed both.
