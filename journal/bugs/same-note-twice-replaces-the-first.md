# Writing the same note on a track a second time deleted the first

- State: fixed
- Kind: data
- Found by: an independent test of the console
- Test: `NamesakesNotesTest.theSameWordsAreASecondNoteOnceTheyCanBeNoRepeat`

A note's id came from its track, author and words, so that a request could be repeated on another node. "Called, no answer", 70 s after the first, was answered "Saved." and took its place.

The same words are now a repeat for a minute, and keep the first time. Later they are a new note. A key from the sender would be exact, but nodes of 0.14.0 refuse a field that they do not know,
so a console would fail during an upgrade. A repeat that takes over a minute makes a note too many, which loses nothing.
