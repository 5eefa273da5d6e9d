# Search found an ended track only by a whole identity or id, or by one of ten names

- State: fixed
- Kind: reads
- Found by: an independent record of what clients received
- Test: `HistoryTest.tracksThatHaveEndedMatchAPartOfAnIdentityANameOrALabel`

History had an index of whole identities and nothing else, and each name cost a look-up in every quarter of an hour. So search asked for ten names,
which live ships could use up, and for 100 tracks.

Each minute now also lists the tracks that left the screens in it. Search matches those as it does live ones, the latest first, up to `limit`.

A week of a busy coast has tens of millions of such tracks, and officers search as they type. So a shard stops after about 20,000, and the reply
then has `searched_from`. Before that time, and in history from before 0.7.0, search finds what it did before. An index of all parts of all
texts would lift that limit, and was not tried.
