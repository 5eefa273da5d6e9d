# A radar that reaches the cluster by two paths puts every boat on the screen twice

- State: fixed
- Kind: picture
- Found by: an independent test of the clients
- Test: `TwoPathsTest.aRadarThatIsHeardTwiceShowsEachBoatOnce`

With one radar's datagrams sent to two feeds, or to two ports of one, each boat had a live track and an unconfirmed one.

Each copy gets its own `seq`, so both are saved. The tracker saw two plots of one sensor in one scan, which is its proof of two objects.

`Copies` now remembers the sensor, time and position of recent plots, and the track that each went to. A second reception is listed on that track, and
moves, starts and supports nothing. Dropping copies in the feed would not have helped with two feeds.

It costs a hash table's look-up and store for each plot, and up to 8 MB for each worker. A worker remembers 30 to 60 s of plots, or the last 190,000 to 380,000
if those are fewer, and forgets them in a takeover. Copies must agree to the millisecond, as they do when the radar dates its own plots.
