# A far namesake's cancellation ends the alarm of a casualty that is known only by its call

- State: fixed
- Kind: distress
- Found by: an independent test of the known bugs
- Test: `AlertDeskTest.aCasualtyThatIsKnownOnlyByItsCallIsNotCancelledWithAFarNamesake`

A track that only a call had started passed for a wrong position at any distance. Now it does so within 12 km. See [whose a signal is](../whose-signal.md#whose-a-signal-is).
