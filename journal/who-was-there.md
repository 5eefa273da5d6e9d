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

The price is that playback differs from the live screen in two ways. A ship that was never heard again waits at her last position, where the live
screen carried her on for 30 s. One that was heard again within 380 s is drawn as unconfirmed for the time that she was off the live screen.

**What went wrong.** The first version clipped every leg to the box, and lost an aircraft for two seconds at the antimeridian, which it took
for an edge of the whole world. A browser test caught that.

**What remains.** A long step leaves points out, so its legs cut corners, and the times at the edge are only as good as the step. And if a cell moves
to another shard during a ship's silence, over a minute after the period's end, her next point can be missed.
