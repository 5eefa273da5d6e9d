# After a gap in her radar's reports, a nameless casualty sailed on with a new track and no alarm

- State: fixed
- Kind: distress
- Found by: an independent test of the clients and connectors
- Test: `UnseenCasualtyTest.aloneSheKeepsHerTrackThroughAGapInHerRadarsReportsAndCanCancel`, `UnseenCasualtyTest.ifSheMayHaveSunkInAGapBothHerLastPlaceAndTheBoatOnHerCourseHaveTheAlarm`

A casualty that is unseen for 10 to 30 s takes no more plots, so that no passing boat takes her alarm. The cluster's downtime was excused, but not her radar's.
She began a second track. A cancellation that she then sent went to that one, and ended nothing.

`Lookout` now excuses both, for as long as no boat can have come to her place, and a radar's gap for up to 75 s. Beyond that, a new track that has held her course [gets the alarm too](../two-places-for-a-casualty.md).

The first version forgot a rival whose own track ended in the gap, and that boat took the alarm. It now looks 25 s ahead.
