# A feed that joined a link in the middle of a message could read nothing from it, and said so only in passing

- State: fixed
- Kind: feeds
- Found by: an independent test of the fixes
- Test: `AsSavedTest.anInputThatIsJoinedAnywhereLosesAtMostTwoMessages`

It showed in two ways, under 0.8.0 too. The rest of a cut line of observations names `lat` and `lon`, so it was taken for a table's header. Such a line is no longer one.

Tagged AIS sentences with no line ends were told apart by counting backslashes, and a cut inside a tag block left the count odd for good. A backslash that a sentence follows now ends a block.
