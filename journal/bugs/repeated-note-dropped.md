# An officer's note gets 200 and is dropped if that officer has used its words before

- State: fixed
- Kind: distress
- Found by: an independent test of the watch's work
- Test: `DistressSignalsTest.theSameWordsAreAnotherNoteOnceTheirAuthorHasSeenTheFirst`

A resend was known by its words. Now it is one only if the request's version lacks the earlier note. With no version, it must be its author's last note and under a minute old, so a later resend of that kind is shown twice.
