# Two live tracks only while reports show two objects

**Why pairs escaped.** A track was doubted only once scans had nearly proven it a double, and only within fixed distances: 500 m for a flight, and along a ship's stated course.
Slow radars need over 10 s for that proof.

**The change.** `Distinctness` puts the burden the other way round. Of two close tracks, the weaker is unconfirmed until scans see both. It merges and hides nothing. No older rule was deleted, since those also decide merges and hiding.

| close means | the weaker is |
| --- | --- |
| Within their errors, a formation's width, or a hull | The nameless or the younger |
| One has begun where the object of an unfed one can have gone | The unfed one, until its next report |
| A named ship with no echo trails a nameless one, or keeps near it on a course that may be old | The named one |

`Foresight` also doubts a nameless flight that has coasted for 8.5 s on a course that no plot has borne out.

| run | long doubles: before | after | live, %: before | after |
| --- | --- | --- | --- | --- |
FIGURES

Other changes to the tracker landed between the two columns. Seeds from 1300001 were looked at while the rule was made, and those from 1400001 were not.

**What failed.**

- Doubting every young or leaping flight that is unfed for 8.5 s cost 1.45 points of live time in the skies.
- Doubting any two nameless tracks in line that began together cost 0.23 points of `real-coast`, all in convoys.
- A hull with no heading covered all its neighbours. It now counts only in clear water.
- Two boats abreast passed for a hull while their courses were vague.
