# Heights, and the fields that no simulator varied

**The problem.** An independent coast showed 11 to 27 long doubles in each release, while ours showed almost none. Its radars gave heights that were good to a few hundred metres.
The tracker never read `err_alt_m`. A track's height was its last report's, and eight fixed limits, from 50 to 500 m, said when two heights were two objects.
None of our radars gave rough heights, so we could not see it.

## The options

| option | why, or why not |
| --- | --- |
| Widen the limits to 2 km | It took that coast from 18 doubles to 1, and proved the cause. But it makes one of aircraft that are a level apart. |
| A third axis in the motion filter | Every ship would pay for it, and most tracks never get a height. |
| One filter over all of a track's sensors | A radar's bias would look like a climb, and averaging would make the track surer than its sensors' biases allow. |
| A small filter that follows the best source alone | Chosen (`Height`). A track with no height has no such object, and no bytes in its row. |

A source is a sensor, or a craft's own altimeter. Its bias is taken to be as large as its error, and at least what datums differ by. Biases cancel within one source, so one
accurate radar tells a drone from the boat 60 m below it. Every rule now asks `Height.misfit`, and the gate's cost grows with that instead of jumping.

`HeightErrors` learns three numbers for a sensor: its error where it states none, how far it understates, and how far it lies from craft's own heights.
They settle in a few dozen plots, so they are not handed on in a takeover. A track's own filter is, as the optional piece 70, which 0.13.0 passes over.

## What went wrong on the way

- The offset was first learnt from plots that a named track had taken. A radar that is 400 m off and claims 20 m never gives it one. It is now learnt in the gate, whoever takes the plot.
- One craft alone cannot teach that offset: the plots may be of another, a level above it. So a lone aircraft under a radar whose bias is over 240 m, and several times its stated error, is still two.
- A drone over a named boat was kept apart, but doubted as a boat that had been hoisted aboard. That rule had never looked at heights.
