# Once a supervisor has corrected a casualty's identity, no cancellation ends its alarm

- State: fixed
- Kind: distress
- Found by: an independent record of requests
- Test: `LastingCorrectionsTest.anIdentifiedShipCallsAndCancelsUnderEitherIdentity`, `CallsTest.aCallFindsATrackByWhatItSendsThoughASupervisorHasRenamedIt`

Both cancellations were answered `over`. The endpoint found no row with the identity that the ship sends, and the tracker found no track with the given one.

The endpoint now also reads the sent identity from the row's memo. The tracker's half is in [call-misses-identified-track](call-misses-identified-track.md).
A cancellation by a ship that was merged away ends its survivor's alarm.

The first attempt also cancelled every track that sends the given identity, and so ended another ship's alarm. Now only tracks that a call alone has started are cancelled with it.

A cancellation under the identity that did not call is now [`ambiguous`](wrong-identify-loses-call-for-good.md).
