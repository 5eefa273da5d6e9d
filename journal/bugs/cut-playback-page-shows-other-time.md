# A page of playback that was cut short gave tracks as they were after it

- State: fixed
- Kind: reads
- Found by: an independent test of history
- Test: `PlaybackTest.aPageThatWasCutIsThePlainReplyForItsSpan`

Each shard cut its answer by itself, and gave each track's newest update up to its own cut. All shards are now asked again, up to the earliest cut.
A page that is cut therefore takes about twice the reading.
