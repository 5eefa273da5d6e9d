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
Four scans running were too few as well: with scans skipped, a radar's period is misjudged.

It costs a real aircraft some seconds as unconfirmed in a hard turn under a slow radar. The figures are in [the passing boat's entry](passing-boat-hidden-as-part-of-anchored-ship.md),
since the two changes were measured together.
