# A lone aircraft is live twice under a radar whose heights are over 240 m off

- State: open
- Kind: picture
- Found by: a review of the records
- Test: `HeightsTest.aLoneAircraftIsLiveOnceUnderARadarWhoseHeightsAreFarOff`

A radar's offset is [learnt from several aircraft](../heights.md). One alone cannot teach it, since the plots may be of another that flies a level above. So her transponder and her plots stay two tracks.
Not tried: doubting a nameless track that keeps exactly over a named one for long.
