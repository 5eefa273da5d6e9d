# In an overload, false aircraft made of clutter stay live for over 10 s

- State: fixed
- Kind: picture
- Found by: the fault suite's `overload` case, and traced by an independent test of the tracker
- Test: `SkippedScansTest.clutterMakesNoLastingAircraftAndARealOneIsLive`

`faults overload` counted 3 to 7 long doubles. Most were fast tracks, kilometres from the ship of which they had taken one stray plot.

Three strays in a line propose a flight. A few seconds on, its gate is hundreds of metres wide, and some radar has a stray in it. Only missed scans
pulled such a track down. An overloaded worker skips whole scans, each gap counts as a silence of that radar, and no miss is charged in a silence.

`Foresight` now asks for evidence that needs no knowledge of scans. A plot counts for a nameless flight if it lies within 30 m and three errors of the
prediction, or if its sensor has seen the flight in six scans running. Any other plot counts as much against it. The flight is live only with a
balance of two plots. With none, a plot far from the prediction lowers its score, so that the false track also leaves the screen.

Counting a far plot for half as much as a near one left three false aircraft in three scenes, since a fifth of the strays in a gate are near by chance.
Four scans running were too few as well: with scans skipped, a radar's period is misjudged. A takeover forgets the scans, which at first left real aircraft
unconfirmed, so for a live flight an unbroken run since the takeover will do.

It costs a real aircraft some seconds as unconfirmed in a hard turn under a slow radar. It was measured together with the rule for
[passing boats](passing-boat-hidden-as-part-of-anchored-ship.md), against 0.6.0 on the same seeds:

| 0.6.0, and then with both | on the screen, % | live, % | long doubles | with unconfirmed tracks |
| --- | --- | --- | --- | --- |
| `real-coast`, 8,000 objects, mean of 4 | 99.90, 99.91 | 99.43, 99.44 | 0.25, 0.25 | 76, 76 |
| `tessaly-storm`, the same | 99.86, 99.86 | 99.00, 99.02 | 0, 0 | 5.0, 4.5 |
| 1,000 small worlds | 99.84, 99.84 | 97.23, 97.12 | in 20 worlds, 20 | 2.33%, 2.40% second tracks |

Since the fix, `faults overload` at its smaller load had no long double. At the full load [ships were doubled in another way](ships-doubled-in-deep-overload.md).
