# One definition of who was in an area

**The problem.** Four readers each decided for themselves whether a ship was in an area between two of her reports. The console loaded 3 km
around its view, and reckoned a ship on for 30 s. The incident's player ran the same code on the exact box. The exports took `points` and `crossings`,
less those that a rule of their own found to have left. The search for passages walked the points again. So they disagreed, and each earlier
[fix](crossings-and-stalls.md) had added a case to one of them.

| option | verdict |
| --- | --- |
| Give the bundle and the exports the console's margin | It mends the entering ship only. Whether a silent ship was drawn would still depend on the box and the period that were asked for. |
| Make `shown` follow the way | `shown` is what the live screens had, and programs and a test rely on that. |
| Keep dead reckoning, and put reckoned positions into the files | An inquiry's file would hold positions that nobody measured. |
| **The cluster states the times (`present`, `waits`), from one list of legs (`Way`)** | Chosen. Clients only place the symbol, and passages clip the same legs to their shape. |

**Measured** on one real node, fed with half an hour of two recordings. Both releases read the same data folder. In each random view and period, the console's own code drew the screen,
played the bundle and wrote the files, and they were compared at every second. The edge had a tolerance of 2 m for ships and 30 m for aircraft.

| | New York AIS, 0.13.0 | now | Baltic CAT062, 0.13.0 | now |
| --- | --- | --- | --- | --- |
| Views; tracks that appeared in them | 600; 1,622 | the same | 150; 210 | the same |
| Seconds of a track in which the player differed from the screen | 21,602 of 299,835 | 0 | 328 of 18,116 | 0 |
| Appearances for which it did so for 20 s or more | 444 | 0 | 0 | 0 |
| Passages that were late, or whose place was outside | 790 | 0 | 95 | 0 |
| The worst error in such a passage's time | 333 s | | 4 s | |

Neither release drew a track there that its files lacked. That needs a silence of minutes or a track that ends, and was tried with two scripted ships in a browser.

The price is that playback differs from the live screen in two ways. A ship that was never heard again waits at her last position, where the live
screen carried her on for 30 s. One that was heard again within 380 s is drawn as unconfirmed for the time that she was off the live screen.

**What went wrong.** The first version clipped every leg to the box, and lost an aircraft for two seconds at the antimeridian, which it took
for an edge of the whole world. A browser test caught that.

**What remains.** A long step leaves points out, so its legs cut corners, and the times at the edge are only as good as the step. And if a cell moves
to another shard during a ship's silence, over a minute after the period's end, her next point can be missed.
