# Two invariants over the tracker's rules

**The problem.** On real input, 0.5.0 hid or froze real objects. It never showed 42 of 166 nameless flights under an airport radar. It kept a ferry at its far
berth for five minutes, because a repeated position looked like a relay. It ran a kilometre ahead of an aircraft whose feed gave knots for metres a second.
The release before had met each such input with a rule, and new inputs of the same kinds still failed. So two invariants now have the last word over the rules.

## What is steadily reported is on the screen

`Steadiness` keeps one time on each track, until which a fix or a sensor's run of scans vouches for it. `Lifecycle` asks it before it ends or hides a track.
That is not enough for an object that never gets a track, or loses it, so two things come first.

- **Runs.** The old search for aircraft scored three strays against a floor on the density of clutter, which an empty sky never reaches. Then a new track's cost
  beat the candidate's, since a 12 s scan makes a wide gate. A `Run` chains one sensor's strays by their positions alone, against the density of the strays that
  are really there. It ignores kind, height and stated velocity, each of which had turned the old search off.
- **Recovery.** A track that has just lost its object takes the one stray that a hard turn could explain. It replaces the rule for flights that jump.

| what was tried | result |
| --- | --- |
| Recovery wherever a turn could explain the stray | Id switches in a storm rose from 0.69 to 0.86 an object-hour. It now needs no other ship to be nearly as close. |
| Recovery of any flight, with fixed evidence | Phantoms lived on clutter for ever, and one doubled a ship for 14 s. In clutter it now needs a live track with a good record. I first blamed the runs, wrongly. |
| Vouching for a ship whatever the radars say | The share of unconfirmed tracks that match nothing rose from 9.6 to 16%. Ships that two sensors lose at once are now let go. |
| Asking at each review whether a lone fix has a namesake | Wild fixes appeared once the namesake's ghost had lapsed. The answer now cancels the vouching. |
| Exempting a steadily seen boat from its neighbours' pace | 0.3 points more live time on the real radar, for a quarter more stray live tracks. Not kept. |

**The price.** One fix in a thousand is wild in the simulator. If it is the first that a ship sends, nothing tells it from a ship in a radar's shadow, so it is shown,
unconfirmed, until the next. This is most of why, in 16 full storms from seed 970000, spells over 10 s with unconfirmed tracks counted in rose from 12 to 27 a run,
and unconfirmed tracks that match nothing from 7.2 to 8.8%. I chose to show the shadowed ship.

## Positions outrank guesses

`LastWord` sees each fix after the rules, and asks only whether a shown track now lies on it. Fixes that fail that test, and agree with each other, form a `Dissent`.
Once it is proven, the shown track is put on them if its object could have got there, and otherwise they get a second track. It does not know why the rules refused
them, so it also covers reasons that nobody has met yet.

A false velocity can pull a track aside without any fix being far off. `StatedVelocity` therefore sums the way that positions make, less the way that the velocities
claim. The positions' errors cancel in that sum, while a lie adds up.

One fault was in the filter. The doubt in a sensor's clock was counted as fresh noise in each of its reports, so an aircraft under one receiver lagged by 80 m while it sped up.

## Trails after an outage

The report was of 34 named ships that came back on a boat's track. Scoring each id's object before and after the `outage` scenario showed far more. Of about 1,850 nameless tracks
in 3,000, some 830 carried on as another ship, and 330 of those then took its name. `Tracing` now ends a nameless track if a neighbour may have come to its place.
About 13 still go wrong, and so do 4 to 9 of 1,150 named ones. The price is that 1,070 nameless tracks end, where 20 did; some 230 of them would have been right.

## What remains

These two invariants and the other changes of this version leave 6.8% of 10,000 fresh small worlds broken, against 41% for 0.5.0 (`./harbor-watch worlds --seed 700000 --worlds 10000`).
The aim was 0.2%. The failures no longer have one main cause: boats in company, long hulls, and aircraft that cross or turn under slow radars.
On the real radar, most of the time that is lost comes before a boat's third plot, or while two boats give one echo.
