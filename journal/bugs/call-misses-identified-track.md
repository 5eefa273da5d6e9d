# A call from a ship that a supervisor has identified raises its alarm on a second track

- State: fixed
- Kind: distress
- Found by: an independent record of requests
- Test: `LastingCorrectionsTest.anIdentifiedShipCallsAndCancelsUnderEitherIdentity`

The call was answered `placed`, but a new, still track got the alarm, and the ship sailed away from it.
The endpoint matched the supervisor's identity, while the tracker knew only those that transponders send.

`Labels` now lists the tracks by given identity, which includes a name that a merge has lent. `CorrectedCallers` puts a call without a velocity on the nearest such track
within a mile, unless a track that sends the identity is nearer. A fix with a velocity is a transponder's, and goes the usual way.

A call without a position now also finds a track that a supervisor has ended, or merged into a ship with another name. That track is shown again, with the alarm.
For that, each post of calls looks through the node's hidden tracks too. This cost was not measured.

If a merge ends while its survivor has an alarm and the lent name, both tracks have the alarm and the name. No row says which of the two called.
