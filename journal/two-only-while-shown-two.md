# Two live tracks only while reports show two objects

**Why pairs escaped.** A track was doubted only once scans had nearly proven it a double, and only within fixed distances: 500 m for a flight, and along a ship's stated course.
Slow radars need over 10 s for that proof.

**The change.** `Distinctness` puts the burden the other way round. Of two close tracks, the weaker is unconfirmed until scans see both. It merges and hides nothing. No older rule was deleted, since those also decide merges and hiding.

| close means | the weaker is |
| --- | --- |
| Within their errors, a formation's width, or a hull | The nameless or the younger |
| Two identities fly at one place and height | The younger |
| One has begun where the object of an unfed one can have gone | The unfed one, until its next report |
| A named ship with no echo trails a nameless one, or keeps near it on a course that may be old | The named one |

`Foresight` also doubts a nameless flight that has coasted for 8.5 s on a course that no plot has borne out.

| run | long doubles: before | after | live, %: before | after |
| --- | --- | --- | --- | --- |
| `skies --mixed --seed 1400001 --skies 60` | 22 | 2 | 99.07 | 99.04 |
| `skies --seed 1400001 --skies 60` | 1 | 1 | 98.60 | 98.55 |
| `skies --seed 1300001 --skies 200`, before the last changes | 5 | 1 | 98.65 | 98.54 |
| `worlds --seed 1400001 --worlds 1000` | 7 | 3 | 97.60 | 97.54 |
| Eight full storms from seed 1300001, on six trackers | 0 | 0 | 99.34 | 99.30 |
| Eight of `real-coast`, likewise | 2 | 2 | 99.56 | 99.55 |
| Two storms; two of `real-coast`, from seed 1400001 | | 0; 0 | | 99.08; 99.47 |
| `score`, on real radar | 1 | 1 | 88.2 | 87.6 |

The eight of `real-coast` had four long doubles before flights with two identities were weighed. Only the seed with those two was run again.
Other changes to the tracker landed between the two columns. Seeds from 1300001 were looked at while the rule was made, and those from 1400001 were not.

**What failed.**

- Doubting every young or leaping flight that is unfed for 8.5 s cost 1.45 points of live time in the skies.
- Doubting any two nameless tracks in line that began together cost 0.23 points of `real-coast`, all in convoys.
- A hull with no heading covered all its neighbours. It now counts only in clear water.
- Doubting a vague nameless track in an overload added nothing to `mayBeMixedUp`, and was taken out again.
- Two boats abreast passed for a hull while their courses were vague.
