# Craft that meet

**The problem.** Side by side, a craft that only sends fixes and one that only gives plots make the very reports of one craft. So a drone hid the boat that it followed, and a boarding boat left its name on the ship.
Only their past tells them apart, and trails and scans hold under a minute of that.

**The rule** (`Encounters`). A named track that scans do not see looks 500 m about it every 12 s, or 4 s for a slow flight. It remembers up to four neighbours, in an optional piece of its row's notes. One is another craft if it
has come closer, or if scans gave each a plot until the named one's echo faded. The two are then not merged, and a plot that fits both is the neighbour's. A ship that scans see makes no search.

## What it gave

400 random meetings of a nameless vessel with a named vessel, drone or helicopter. They close at 1 to 30 m/s, keep 10 to 170 m apart for four minutes, and part. The counts are of spells of over 30 s.

| the named one has | meetings | nameless one hidden, before; after | misnamed |
| --- | --- | --- | --- |
| no echo | 149 | 124; 23 | 49; 8 |
| an echo that fades alongside | 90 | 65; 54 | 22; 22 |
| one that blends with the other's within 60 m | 84 | 44; 45 | 0; 0 |
| an echo throughout | 77 | 3; 3 | 0; 0 |

[The rest are an open bug](bugs/craft-side-by-side-are-one-or-two.md). The next figures are with this and the fixes of [the lifeboat](bugs/lifeboat-beside-casualty-has-no-track.md), [backlogs](bugs/backlog-leads-named-ship-off.md),
[short outages](bugs/id-passes-to-neighbour-in-short-outage.md) and [biases](bugs/radar-sees-only-the-boats-beside-named-ships.md), and no other change. They predate the doubt under drones, and the last three rows also the last change under "What failed".

| command | figure | before | after |
| --- | --- | --- | --- |
| `quality --objects 6000 --seed 7701 --seeds 4` | On the screen; live, % | 99.85; 99.29 | 99.84; 99.27 |
| | Long doubles; with unconfirmed tracks | 0; 3.0 | 0; 3.5 |
| The same, of `real-coast` | On the screen; live, % | 99.84; 99.29 | 99.85; 99.30 |
| | Long doubles; with unconfirmed tracks | 0; 9.5 | 0; 9.75 |
| `worlds --seed 770001 --worlds 2000` | Broken; twice | 96; 13 | 95; 14, of which the new one is since mended |
| `skies --seed 7701 --skies 40` | Live, %; long doubles | 98.50; 0 | the same |
| `score`, real radar | On the screen; live, % | 91.4; 88.2 | the same |

The tracker's time for a report did not rise, but the machine was too noisy to show a change of under a fifth.

## What failed

- **Taking any pair that closes for two.** Late fixes catch up with their ship when it stops, drifting ones come back, a wild first fix is put right, and so is a radar's bias. In 400 runs of lone ships, the seconds live twice
  rose from 5,903 to 12,202 with late fixes, and from 747 to 2,321 with drifting ones. The plain cases of each are now ruled out, which brought both figures back.
- **Keeping both live while they touch.** A boat that is hoisted aboard then lives on its ship's echo: 45 of 57 such runs were live twice. The nameless one is now unconfirmed. Sparing it under a drone left drones live twice beside their own echoes. So a boat that a drone follows at 40 m is unconfirmed for up to two minutes at a time.
  Doubting it anywhere on the line of the keel left up to a quarter of a crowd unconfirmed after lost scans.
- **Deleting `Sightings.wereLongNeighbours`.** Four neighbours are too few in a crowd, and `UnseenInACrowdTest` lost three ships of 49. So this fix deletes no rule.
- **Trusting a faded echo at once.** Two missed scans made a pair two for good, and a neighbour's track that had passed to the ship's echo stayed there. Unconfirmed doubles rose from 3.0 to 5.75 in the storm, and from 9.5 to 12.75.
  For the first minute such a pair is now two only while it keeps 52 m apart.
  Full storms from seed 1300001 had 19 such doubles a run before this work and 64 with that fault, in eight runs each. Two runs on one tracker now have 18.
