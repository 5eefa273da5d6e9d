# After an outage of about a minute, the trails of some named ships ran up to 470 m off their own positions

- State: fixed
- Kind: picture
- Found by: an independent test of the console
- Test: `OutageTest.aRadarsBacklogDoesNotLeadANamedShipOffAfterALongOutage`

A named ship waits for its own fix once it has gone unseen for 32 s. But feeds resend what they held, and the last 30 s of that are accepted. After an outage of 30 to 62 s, a radar's backlog thus began
less than 32 s after the ship's last report. If it came before the receiver's, the ship's track took a neighbour's plots and followed them. The `outage` scenario has no backlog, and never showed it.

A ship that may have moved in an outage of over 30 s now waits for its fix after a gap of 10 s. A late plot from such an outage goes into a named ship's trail only within 80 m of it, while that is vague there
(`norDoesItBendHerTrailOnceHerFixHasCome`).

Twelve runs each of 1,500 objects on three trackers, with each sensor's backlog coming within 6 s. These are the named ships that were over 120 m off their own fixes:

| | down for 45 s: updates; trails | 60 s: updates; trails |
| --- | --- | --- |
| Before | 149; 125 | 31; 51 |
| Waiting for the fix | 3; 18 | 2; 33 |
| Both | 2; 13 | 2; 17 |

[Some trails are still bent](id-passes-to-neighbour-after-a-gap.md), about as many as by a takeover with no outage.
