# Lighter paths through the tracker

**The problem.** After [the snapshots](tracker-lane.md), the tracker took 0.88 of 0.13.0's time when calm, 0.74 in a flush and 0.76 on a new coast. The aims were 0.5, 0.45 and 0.45.
The plan was a lane in which the ordinary plot reaches almost no rule. **It gained 2%, and was not kept.** What paid was elsewhere: on a new coast, and in a takeover.

Builds took steps in turn in one JVM, with 20,000 objects in two trackers and a node's JVM options, on a busy Xeon. A ratio of their threads' CPU mostly repeats to 0.02. Once it was 0.09 off, with four builds in the JVM.

## Counting first

| of 1,000 reports | new coast | calm | flush |
| --- | --- | --- | --- |
| Win a settled track outright | 248 | 637 | 648 |
| Are tallied | 206 | 543 | 284 |
| Run the filter | 703 | 382 | 197 |
| Search the index | 567 | 55 | 44 |
| Rows with a tracker state | 696 | 66 | 36 |

## The lane that failed

A plot that had one clear track in the snapshot was tallied at once. It skipped the rivals, the contest, the score, the reviews' timers and all but the columns of its row.

| | calm |
| --- | --- |
| Reading ahead only for the plots that run the filter | 1.01 |
| That, with tallies of 2 s, and no looks kept for ships that may yet be heard | 1.00 |
| The lane, with its counts kept up | 1.01 |
| The lane with no counts, tallies of 2 and 3 s, and nearer rivals ignored: 45% of reports | 0.98 |

A plot in that lane still cost 780 ns besides its search, and a tallied plot outside it about the same. Over a third of that was reading its track. So the rules that it skipped were never the cost.
From that profile, a flat copy of the track would gain about 5%, and rules would read stale fields. It was not built. [The trial](tracker-lighter-paths.lane.patch) applies to 3e3c7f52, given a class `K` of switches.

Eight small changes together gained under 1%: reading ahead for fewer plots, fewer looks, reading less of rivals, listing a steady ship and its trail less often, a tighter search of the snapshot, and rarer tracker states and notes for settled tracks.
Each had looked worth 0.5% in the profile.

## What was kept

| change | gain |
| --- | --- |
| A young track's tracker state holds for 1 to 4 s, and not for one plot. Notes are compared only after news. | Tracker states in a new coast's rows: 70% to 34% |
| On a new coast, a track with four plots is not asked whether they are a hull's ends. The other end is sought among unclaimed plots only. | That search: 5.2% of a new coast to 1.4% |
| The search for flights rules runs out before it reads them. | 4.4% of calm to 3.6% |
| A radar's run of contested plots no longer passes for a jump of its bias. | Three in four of that test's samples were such false alarms. |
| A radar whose plots lie on lone ships that others see too is not held against the transponders. | That test was 2.5% of a cluster's trackers. |
| All five | 0.91 on a new coast, 0.96 when calm and 0.97 in a flush |

With the work on upkeep too, `tracker.SideBySide` against 0.13.0 gave 0.57 on a new coast, 0.87 when calm and 0.80 in a flush, in one run of seed 83777 at full size on shared cores. **All three aims were missed.** The harbor was not timed.

On eight seeds each of `real-coast`, `knocked-radar` and `misaligned-radars`, with 4,000 objects, no figure was worse by over two standard errors. The nearest was the last one's id switches, 0.32 an hour for 0.26.

The still model now runs on the one Kalman filter. That removed 97 lines, and the tracker publishes the same in the same time.
Dropping three lesser loops that read ahead, and the sort by runs, would remove 81 more. It cost 1 to 6%, and was not kept.

Trusting the snapshot for any track with three plots would spare a new coast half its searches of the index, for about 2%. Floods then had 55 brief doubles in 16 seeds for 41, and demotions rose by 3%. It was not kept.

## A takeover amid a flush

A new worker of the national service took 25 to 40 µs a report for its first 1.5 s, which caused nearly all refusals. It read its tracks around each plot, in code that had hardly run. The backlog was older than its first snapshot,
so every late plot searched the index. Then it searched for the doubles of all its tracks at once.

- Once reports have come for a tenth of the unread tracks, up to 40,000 are read in one pass.
- The first snapshot serves for all earlier times. Courses are run back, and 12% of the way is taken as their error. A ship's own fixes still rule out a plot that lies off her route, which a test had to teach us.
- A track that was at ease searches for doubles within 2 to 16 s.

With 20,000 tracks taken over in a flush, searches of the index fell from 40% of the first two seconds to 6%, and from 25% to 6% in the next four. The first two changes took 0.88 and 0.92 of the time, with warm code. The third was not timed.
On ten storms of 6,000 objects with such a takeover, 97.08% of reports were on their own object's track for 96.99, and ids switched 1.77 times an hour for 1.92. No figure was worse.

## Narrow links

Fewer tracker states lowered what a link needs, so "a quarter of the need" became a narrower link, and its test failed on three seeds of three. It had failed on one before.
Starved tracks were being hidden at the reviews' full pace, and their rows alone filled the link. Not writing a tracker state for a track that only coasts changed nothing.
Now a step's work is held to 1.5 times that of the rows which it takes, while links are full. All three seeds pass. Doubles may last longer meanwhile, which was not measured.
