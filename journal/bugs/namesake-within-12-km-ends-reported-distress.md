# A namesake within 12 km ended the alarm of a casualty that had a track of its own

- State: fixed
- Kind: distress
- Found by: an independent test of distress
- Test: `DistressSignalsTest.ofTwoNamesakesThatHaveEachAnAlarmOneCancelsOnlyItsOwn`, `DistressSignalsTest.aCalmShipCancelsNoCallOnATrackMilesOffAndIsToldSo`

A track that had only signalled passed for a [wrong place](cancellation-misses-call-with-its-own-track.md) of any namesake within 12 km, even of one that had her own alert.

Now a ship on another track ends such a call only within two miles, and only if she has had no alert herself. Otherwise the alert stays, with a note. Within two miles, a calm namesake's cancellation has the same bytes as that of a ship whose position was rounded or old.

The cost: a call whose position is mistyped by more than that needs a cancellation from there, or an officer. Telling the two apart by their sensors was considered, but nothing says which sensor relays calls.

The case that showed it passes on three real nodes.
