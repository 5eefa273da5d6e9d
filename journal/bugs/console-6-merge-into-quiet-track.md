# A merge into a track that has gone quiet cannot be undone

- State: fixed
- Kind: picture
- Found by: a trial of the console in a browser
- Test: `CorrectionsTest.aMergeIntoATrackThatFallsSilentCanBeUndone`

A silent survivor carries on as the other track, and that left no suppressed track for an undo to find. The ship kept the wrong name for good.

What the survivor was is now kept for ten minutes as a relic (`Relics`, memo format 4), which takes no reports. An undo ends the survivor, and gives both objects new
ids under their own names. The same happens by itself if the silent ship's transponder is heard again on that shard.
