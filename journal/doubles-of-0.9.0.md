# Doubles in 0.9.0, beside 0.8.0

All runs are offline, on six trackers, for 120 s, on seeds that no change was tuned on. The counts are summed over a row's runs, and the shares are means.
The newer figures include this release's other changes to the tracker. The hull-heavy sea is `open-sea` with real effects and every second ship in a lane over 100 m long, which takes a changed simulator.

| scenario, objects, seeds | release | live twice for over 10 s | for over 5 s | over 10 s with unconfirmed | on the screen, % | live, % | id switches an hour |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `real-coast`, 60,000, 42001 to 42005 | 0.8.0 | 2 | 24 | 679 | 99.95 | 99.51 | 0.31 |
| | 0.9.0 | 1 | 12 | 440 | 99.96 | 99.52 | 0.26 |
| `tessaly-storm`, 60,000, 42001 to 42005 | 0.8.0 | 0 | 2 | 98 | 99.92 | 99.48 | 0.25 |
| | 0.9.0 | 1 | 1 | 84 | 99.92 | 99.48 | 0.23 |
| A hull-heavy sea, 3,000, 42001 to 42020 | 0.8.0 | 4 | 57 | 1,016 | 99.90 | 99.18 | 1.09 |
| | 0.9.0 | 3 | 44 | 641 | 99.92 | 99.27 | 0.84 |
| `outage`, 3,000, 42001 to 42006 | 0.8.0 | 0 | 0 | 78 | 97.81 | 95.77 | 24.7 |
| | 0.9.0 | 0 | 3 | 77 | 97.75 | 95.71 | 35.2 |

| 3,000 small worlds from seed 420001 | broken | with a craft live twice | second tracks, unconfirmed too, % | on the screen, % | live, % |
| --- | --- | --- | --- | --- | --- |
| 0.8.0 | 180 | 42 | 1.31 | 99.80 | 97.56 |
| 0.9.0 | 174 | 39 | 1.19 | 99.80 | 97.57 |

**The promise is still broken now and then.** Doubles with unconfirmed tracks fell by a third on the real coast, and those of over 5 s by half. The long ones are too few to show a gain, and on the hull-heavy sea
it is far smaller than on the seeds that were tuned on.

- The storm's long double came of one of these fixes. In a convoy, the ships ahead and astern passed for a hull's ends, so a ship kept the next one as its echo. That was mended afterwards
  (`SizeTest.aShipGivesUpEvenAHullWithEndsOnceScansSeeSomethingAtItsAntenna`), and its seed then had no spell of over 5 s. The other rows were not run again.
- The real coast's was a ship of 237 m that dropped its echo as it sped up in a turn. It has had no fix.
- `outage` was a little worse, because `Turns` merged neighbours while ships were being found again. It now waits 40 s after an outage, which has no test of its own. The same seeds then had no spell of over 5 s,
  97.81% on the screen and 95.85% live. Its id switches rose with the rules for [resuming after an outage](bugs/b1-wrong-ship-after-outage.md), and were 25.4 before those. In both releases two tracks passed between transponders.

The aim was none in 100 storms, 12 full runs of `real-coast`, 4,000 seeds of the cluster simulation and `faults overload`. Five cores allowed only the runs above, and the cluster simulation's own tests.
Nothing was run on a cluster of processes.

The causes and fixes are under [long hulls](bugs/f3-long-doubles-by-cause.md), [storms](bugs/f2-storm-doubles.md) and [small worlds](bugs/f4-small-worlds-break.md).
