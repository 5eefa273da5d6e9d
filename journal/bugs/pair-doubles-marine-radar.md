# A redundant pair shows a marine radar's targets twice, unless the radar's clock is right

- State: fixed
- Kind: picture
- Found by: an independent test of the feeds
- Test: `TwoPathsTest.soDoesOneWhoseFeedsDateItsPlotsByTheirArrival`

Each feed dated a target by its own arrival, and `Copies` needs equal times. Feeds now round such times to 250 ms, and for a time
on that grid `Copies` also looks two steps to each side. The place must still be exactly the same. Rounding alone fails at a
step's edge, and searching for every plot would cost the busiest path four more look-ups.
