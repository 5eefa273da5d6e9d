# An ASTERIX radar's plots were not placed if its site came to another of the feed's sockets

- State: fixed
- Kind: feeds
- Found by: a review of the code
- Test: `AsterixDecoderTest.aSiteOnAnotherSocketServesUnlessThatHasPlotsToo`

Each socket had its own sources. The skip was counted, and named `--site`. Plots that have waited 15 s for their own site now take that of a
source with their SAC and SIC on another socket, unless it sends plots too.
