# Verdicts that lapse

**The problem.** An independent test traced 34 long doubles in 88 runs of `real-coast`, and those of fifteen minutes of the storm on a cluster. Most had one cause. A guess made two tracks *known apart*: a kind, a height,
a berth, a name or a remembered neighbour. That stops the merge and every doubt at once, and nothing ever took it back.

**The decision.** `Headcount` asks one question of any two live tracks at one place and velocity that scans do not see together: do reports *still* show two craft? If not, one is unconfirmed.

| verdict | holds while | before |
| --- | --- | --- |
| Two names | each transponder has been heard twice, and since the other began, and neither has fallen silent | always |
| A raft in an anchorage | the same, and each ship's last two fixes agree | one fix each, up to 400 s old |
| Two kinds or heights | each is the craft's own word, or a plot has stated it within 6 s | always, or until the height had grown vague |
| A remembered neighbour | it lies beyond the reach of the ship's last fix, or she is at rest, or never had an echo | wherever it lay |

It only doubts. The merges keep their stricter rules, since a wrong merge hides a craft, and a wrong doubt only dims it. The one exception is an old name whose place has been seen empty, or that has missed its turn.
It loses its score when a new name comes, since it would otherwise go on winning the newcomer's plots.

## Options

The figures are ships that were live twice for over 10 s, in scenes that were built for each cause.

| scene | 0.14.0 with the [first remedies](doubles-of-0.14.0.md) | now | live, %, before and after |
| --- | --- | --- | --- |
| A newcomer on a berth | 86 of 100 | 0 | 92.8, 99.6 |
| The same in an anchorage, with a takeover | 31 of 60 | 0 | 93.7, 98.7 |
| A rough fix in an anchorage | 21 of 60 | 0 | 96.7, 97.5 |
| Her own echo as a neighbour | 33 of 100 | 1 of 200 | 96.7, 97.0 |
| One plot's kind, and two plots' height | 0 and 0 | 0 and 0 | 100, 100 |

- **A patch for each cause** was the tester's first trial. It took `real-coast` from 15 long doubles to 5, but each patch left the next variant: a ship that is put aloft, or a second rough fix.
- **No excuse at all for two tracks on one echo** was the second. It doubted real aircraft one level apart. So a kind or a height counts, but only while it is renewed.
- **Letting a lapsed kind merge two tracks** was not tried. A drone that one camera has classified would then be merged with the boat under it.

## Runs

All are in simulated time, on six trackers, with the mended checker. *Before* is 0.14.0 with the first remedies. *After* has `Headcount`, and for the last three rows also the [trial of hulls](bugs/split-hull-with-a-neighbour.md).
None has the later fixes of [fading ships](bugs/faded-ship-merges-with-her-neighbour.md) and [vanished aircraft](bugs/vanished-aircraft-lives-on-anothers-plots.md). Where hands change, every minute all trackers are replaced or a cell moves, by turns.

| run | seeds | over 10 s, before and after | over 5 s | live, % |
| --- | --- | --- | --- | --- |
| `real-coast`, 12,000 objects, 120 s | 1001 to 1024 | 1, 2 | 14, 15 | 99.608, 99.602 |
| `harbor`, 3,000 ships, 600 s, changing hands | 1 and 2 | 8, 0 | 16, 0 | 99.327, 99.356 |
| `real-coast`, 12,000 objects, 120 s | 2001 to 2040 | 7, 6 | 49, 33 | 99.672, 99.649 |
| `tessaly-storm`, 60,000 objects, 900 s, changing hands | 8101 | 21, 0 | 52, 7 | 99.416, 99.390 |
| The same, after only | 8102 and 8103 | 1 and 2 | 7 and 12 | 99.491 and 99.477 |

With those two fixes, seeds 2001 to 2012 had no long double, as before, and 99.551% live for 99.576%.
Two runs of the first row with earlier drafts were cut short, after eleven seeds and four. The first had seed 1009's old double, and the second none.

So the gain is in long runs with takeovers. In two minutes of `real-coast` the first remedies had left little of this kind, and [what remains](bugs/real-coast-doubles.md) has other causes.
**The promise is not yet kept:** three of 64 seeds of `real-coast` break it, and two of three long storms. No long storm was run on a real cluster.

## What failed

- Closeness by errors alone let a flight with an error of 100 m/s lie on every ship within a kilometre. Nameless aircraft over a coast fell from 93.9% live to 90.6% in one sky. With bounds in metres, it is 93.9% again.
- A verdict that still held at a track's last search lapsed unseen, since the next came 16 s later. A pair on one echo is now counted every second for as long as its proof can lapse.
- A kind or height was first aged by its own track's time. The wrong track gets no plots, so its time stood still.
- Two tracks that have one sensor each are never seen together, whatever they are. Doubting them put off their merge across an edge, so they count only if a verdict keeps them apart.
- In a crowd a spare track gets a plot in up to half of the scans. There the census says whether two names have one echo.

## What it costs

A true raft has one ship unconfirmed until both have been heard twice, which is up to six minutes at anchor. The tracker's counted work for following a coast rose by 3%, probably since a fix no longer puts off the review of a track whose plots have ceased. With the trial of hulls it is 8% above where it began.
