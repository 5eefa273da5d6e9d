# Aligning a radar that starts degrees off

**The problem.** A recorded radar with AIS was 1 to 4° off in every run. On such input 0.9.0 showed each ship twice for as long as the input lasted. Biases were
learnt only from plots inside gates. `BiasJump` did not help: the radar's plots had made tracks of their own, on which they fitted perfectly.

**What does not work for few ships.** The site is found from a turn of at least 25 plots with their own times. Four ships never give that, nor does a radar that
stamps a whole scan with one time. But a bearing error turns the whole picture, so it is a rigid motion with three unknowns, and needs no site.

**The design.** `Aligner` holds a sample of a radar's plots against the ships' last fixes. `TurnSearch` guesses one plot's ship, or takes the site if it is known, and lets the other
plots vote for the angle. A turn is taken if it beats both chance and the plots as they lie. A mere shift is never taken: a row of dark boats beside a row of ships looks like one, and so does a spoofed satellite signal.

Each row adds to the one above. The figures are for `quality --scenario misaligned-radars`, in which five radars are up to 5° off, on six trackers, as means of four to six seeds of 50 or 60 s.

| step | objects live twice for over 10 s | for over 5 s | live, % (worst seed) |
| --- | --- | --- | --- |
| The search alone (one seed, one tracker) | 4 | 106 | 99.6 |
| End the tracks that only the turned radar had fed | 4 | 65 | 98.6 (97.9) |
| Sample 256 plots and not 96, one from a tile | 1.25 | 54 | 98.5 (97.6) |
| End any young track whose last plot was the turned radar's | 0.25 | 13 | 98.6 (97.9) |
| Guess up to 48 plots' ships and not 4 | 0 | 3 | 97.5 (93.0) |
| Trackers adopt the account with the most evidence, not the most plots | 0 | 3 | 98.4 (94.1) |
| Once the site is known, move the turn onto it | 0 | 3 | 99.3 (98.7) |
| For comparison, `biased-radars` | 0 | 0 | 99.6 (99.3) |

**Wrong guesses.**

- I took the plots with the fewest ships in reach for the best guesses. They are the likeliest to be of no named ship, and one radar stayed unaligned for a minute.
- Aligning sooner made the harbor worse. An early turn, fitted to a part of the cover, was 0.3° off and made up for that with a shift of 50 m. Biases in range and bearing cannot undo a shift.
- I blamed that on the trackers' sharing, and mended it first. That was needed, but gained little.
- I checked for false turns only on small coasts. At full size, one storm in two had 21 long doubles. A tracker with five plots at a radar's rim had found 6° by chance, twice running, on ships at rest.
  The others adopted it, since sharing had wiped their own evidence. The bar now rises with the number of ships, evidence is kept, and a weak turn yields to plots that fit unturned.
- That was not enough. In an audit, a sound radar over a harbor of ships 70 m apart was turned by 6.6° after an overload. I first blamed `BiasJump`, but the recorded displacements were a plain rotation.
  Where ships are known only in part, a turn puts the other plots among them, and an underestimate of their density counts a little for each. A weak turn now needs 2.5 nats a ship, none may pass 6°,
  and nothing is tested just after an overload or an outage.

**Checks.** Before those last two changes, in 360 small random coasts, of 4 to 600 ships and 0.7 to 5°, one had a double for over 10 s (27 s; six ships, 1.5°). No radar was turned in two seeds each of `real-coast` and
`tessaly-storm` with 6,000 objects, `convoys`, `harbor` and `fickle-echoes`. The scores on real radar are unchanged.

**Limits.** Each tracker tests only its own ships and ghosts. A few ships that lie close together, or on several shards, show no turn.

## One test of evidence

`BiasJump` had its own arithmetic, and turned a sound radar by 2.4° onto the known part of a crowd. Both searches now only propose, and `Coincidence` judges.

Chance was modelled as ships scattered at random. Ships in rows break that: if one plot fits after a shift of one row, all do, and each counted anew. Now, if the plots lie beside their ships and not among them,
a match counts only if a step along the row loses it. A real knock over known rows leaves its plots among the ships, and is found as before.

These are 288 random crowds, 50 to 300 m apart, of which the radar sees only the dark part. In half, it has seen only the named part until then.

| test | crowds in which the radar was moved |
| --- | --- |
| 0.10.0 | 36 |
| The best shift less the best rival, among each plot's own ships in reach | 4 of the first 96. Rows 300 m apart have no rival in reach. |
| Steps between all matched ships, only outside their hull | 5, which is [what reports cannot decide](bugs/radar-sees-only-the-boats-beside-named-ships.md) |

Three seeds each of `knocked-radar` and `misaligned-radars` scored exactly as before. In three full storms no radar was turned or shifted.
One of those seeds showed [another fault](bugs/misaligned-radar-taken-for-a-camera.md), in the old build too.
