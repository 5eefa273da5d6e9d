# Two casualties that lay alongside and parted left both alarms on one of them

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes for distress
- Test: `UnseenCasualtyTest.twoCasualtiesThatHaveLainAlongsideEachHaveAnAlarmOnceTheyPart`

Radar gave one plot for the two, so their tracks were merged. The one that drew off began a calm track.

Two casualties that scans have seen well apart are now never merged. While they lie together one track gets no plots, and the new track that leaves [gets its alarm](missed-scans-leave-mayday-behind.md).
