# Playback and the console's export listed tracks that were on no screen in the period

- State: fixed
- Kind: reads
- Found by: an independent test of playback
- Test: `PlaybackTest.aPlotThatWasMergedUnseenIsNotPlayedBack`, `PlaybackTest.norIsATrackBeforeItWasFirstShown`

Late reports give a track points from before it was first shown, or while it is hidden. Playback listed every track that had a point in the period. Such a track had
`shown: []`, and often the status `live`, from a later update. With 4,000 simulated objects, a period of 3 s had up to 17.

A track is now listed only if it was shown in the period.

**The cost.** Those points are in a playback only if its page also has a time at which the track was shown. The track's own trail always has them.

On real processes, ten such periods were compared with a record of the stream. None had such a track, and none lacked a track that was on the screens throughout.
