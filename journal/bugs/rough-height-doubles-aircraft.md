# A radar's rough heights made an aircraft live twice, for minutes

- State: fixed
- Kind: picture
- Found by: an independent simulator
- Test: `HeightsTest.anAircraftIsLiveOnceWhateverItsRadarsHeightsAreLike`

The tracker never read `err_alt_m`, and a track's height was its last report's. So an aircraft's own plots were turned away, and began a second track,
which fixed limits on height then held to be another object. No simulated radar gave rough heights. [Heights](../heights.md) has the filter and the figures.
