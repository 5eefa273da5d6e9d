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
- A track could take its first height from clutter, and 2D plots then kept it alive beside the right one. That was half of the doubles left in varied skies. A height from one plot now shows nothing apart, and the next replaces it.
- Heights aged only against each other, so an old one stayed sure beside the surface for ever. They now age with their track.
- A sensor that stated no error was never a track's best source, and so never learnt its error.

## Every field

`ObservationFieldsTest` fails if a field is added and not listed, if the simulator does not vary it, or if the tracker's output is the same without it.
`real-coast` and `skies --varied` have the additions. The other scenarios and skies keep their traffic.

| field | the tracker uses it for | simulated range | added |
| --- | --- | --- | --- |
| `sensor` | Bias, clock, rhythm and errors, which are learnt for each | Radars, receivers, cameras, a direction finder | The finder |
| `seq` | The lineage | Counts up, and jumps | |
| `time` | Prediction and lateness | Clocks up to 1 s off, up to 28 s late, whole seconds | Whole seconds |
| `lat`, `lon` | The position | 65° S to 65° N in skies; other scenarios have the pole | |
| `err_m` | The gate and the filter | 2 m to over 1 km, understated by half, absent | Fixes of 2 to 200 m; all had 5 or 15 |
| `err_minor_m`, `err_axis_deg` | The same | 10 m to hundreds, any axis, absent | |
| `alt_m` | The height, the gate, runs, and whether two tracks differ | Below the sea to 13 km, climbs of up to 25 m/s, biased, barometric, absent | Radars' heights, climbs, biases |
| `err_alt_m` | The same. **It was not read.** | 3 m to 1 km, understated by half, absent | All; it was 15 or absent |
| `speed_mps`, `course_deg` | The velocity, until positions belie it | 0 to 300 m/s, wrong, absent | On plots; absent from aircraft's fixes |
| `scan` | One plot for each object in a scan, and misses | Numbered, or absent | |
| `kind` | The motion model, the gate, and whether two tracks differ | All three, absent | On plots; absent from fixes |
| `identity` | Association, and telling craft apart | Three schemes, shared, zero, second ones, absent | |
| `heading_deg` | A hull's axis | Any, absent | On aircraft |
| `nav_status` | Shown, and dropped once motion belies it. A cancellation starts no track. | Eleven statuses, right or wrong, absent | All but two |
| `emergency` | A casualty is shown at once, and never hidden | The three squawks | All |
| `to_bow_m`, `to_stern_m` | A hull's length, and its antenna | Up to hundreds of metres, absent | |
| `to_port_m`, `to_starboard_m` | Only their sum, the beam | Antenna anywhere across, absent | They were equal |
| `signal_age_ms` | Only to know a relayed cancellation. The alerts use it. | 0 to 150 s, absent | All |
| `bearing_deg` | Such a report is listed, and moves no track | Any | All |
| `err_deg` | Nothing. The console uses it. | 0.5 to 10° | All |

Beacons and cancellations are still only in the tracker's own tests and the cluster's simulation. A simulated fix is not moved sideways by its antenna.

Besides heights, two faults showed. A drone with two names was live twice if one stated no `kind`, so `uas:` now implies it. And an aircraft's lone fix with no velocity stayed live where it was.

## False flights

Tracing thirty long doubles of flights showed that the commonest real one was a *spent run*: the strays that had proven a flight kept their score, so any clutter within a turn's reach proved it again.

| change, alone | long doubles in the 600 mixed skies that were tuned on | live, % | false tracks, with unconfirmed ones, % |
| --- | --- | --- | --- |
| None | 14 | 98.74 | 0.77 |
| A doubted flight stays so until its next plot | 14 | 98.74 | 0.77 |
| Doubt a flight whose leap has changed its speed by 60% | 14 | 98.69 | 0.77 |
| A spent run starts from the score that shows a track | 8 | 98.74 | 0.45 |
| From 3 below that | 7 | 98.74 | 0.38 |
| From 6 below that | 7 | 98.73 | 0.36 |

It now starts from 4 below. A flight that one plot has slowed to under half its speed, and to a ship's, is doubted for 20 s. That mended three more known cases, for 0.01 points of live time.
The lease that was once tried for these doubles was not taken: it adds 162 lines and replaces none.

## On new seeds

Both trackers had the same reports. Skies are from seed 9400001, and coasts from 9500001.

| | 0.13.0 | now |
| --- | --- | --- |
| 400 varied skies: long doubles; live, %; new ids for each aircraft | 1,550; 98.87; 0.122 | 1; 99.23; 0.013 |
| 400 mixed skies: long doubles; live, %; false live tracks, % | 3; 98.65; 0.09 | 3; **98.64**; 0.05 |
| 400 open skies: the same | 1; 98.34; 0.07 | 1; **98.33**; 0.05 |
| Four `real-coast` of 12,000: long doubles in each; live, % | 3.25; 99.50 | 0.75; 99.69 |
| The same: reports on their own object's track, % | 96.72 | 98.00 |

So the work on false flights halved them, but did not lessen long doubles on these seeds. What is left is in [the open bug](bugs/stray-flight-lives-on-clutter.md).
`real-coast` also still has a double of a nameless boat now and then. One that was traced lasted 13 s, under a radar whose heights were further off than it had yet been learnt to be.
