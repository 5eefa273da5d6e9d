# After an outage, a named ship's track now and then took a close neighbour's plots

- State: fixed
- Kind: picture
- Found by: the `outage` and `factory-identity` scenarios
- Test: `ShortfallsTest.noNameIsShownOnAnotherShipAfterAnOutage`

[One reach for unseen ids](b1-wrong-ship-after-outage.md) had left four causes that are now mended, each in `OutageTest` unless it says otherwise:

- A named ship that made under about two knots did not wait for its fix, and took the plots of whatever had come to its place. Any ship under radar that was not surely at anchor now waits.
- Two ships that had both been live were merged before any scan had seen them together. For 20 s, two such tracks are known to be apart unless they touch.
- Rivals for a nameless ship's place were looked for only along their courses. `Rivals` now allows any course. If one can have come there, the track takes a new id with its first report, and keeps its filter.
  A nameless flight ends. A lone ship, and one that a supervisor has corrected, keeps its id.
- A newcomer was hidden as a part of a named ship that was still waiting for its fix, so its plots were listed on that ship. Only the figures below show this one.

Each id was followed by the true sources of its first ten reports after the outage, in six runs of `outage` with 3,000 objects, on seeds that were not tuned on:

| | 0.8.0 | now |
| --- | --- | --- |
| of 7,013 named ids, on another ship | 54 | 25 |
| of 10,940 nameless ids, on another ship | 68 | 0 |
| nameless ids that went on | 4,545 | 0 |
| on the screen; live, % | 98.02; 95.90 | 97.98; 95.85 |
| long doubles; with unconfirmed tracks counted in | 1; 89 | 1; 91 |

The cost is in the third row: in waters this busy, every nameless ship has a new id after two minutes down. This was not run on real processes.

Of the 25, seven are a new ship on the very berth of one that left, which no rule can find before the next fix. In the runs that were read, most others lie about 50 m from a neighbour and share its plots.
Ships that share an MMSI can still swap tracks. A takeover or a handoff before the first report forgets that a track is in doubt, and rivals on another shard are not seen.

More causes were mended for 0.11.0:

- Named ships stayed live for up to a second after the outage, where two minutes of dead reckoning had put them. They are now unconfirmed in the first step.
- A ship that vanished gave its name to a neighbour, and a new census did not know the ships' last fixes. See [wrong names](../one-echo-one-track.md#wrong-names).

The test had a fault too. It took one sample before the restored trackers' first step, and so scored the picture from before the outage. `OfflineRun` now steps first.
In eight runs with 3,000 objects, from seed 700, wrong names were 0.180%. That step alone makes them 0.087%, and the cures 0.075%.

The long spells that are left were traced to three cases. In each, a world in which the name is right gives the same reports until the ship's next fix:

| case | the other world |
| --- | --- |
| A ship left in the outage, and another lies on its very berth. This is most of the seconds. | It never left. |
| A second ship with its MMSI is heard first, 600 m from the true one. | It went there. |
| Two ships lie 4 to 17 m apart, and give one track. | The track's plots are its own. |

Tried, and not kept:

- Ending the nameless tracks that are in doubt, at once. Named ships at anchor then took their neighbours' plots, 39 against 21, and the screen lost 0.7 points. Keeping them as hidden tracks gave 35.
- Letting named ships at anchor take no plots for 20 s. That gave 53.
- Looking for rivals with one wide search of the index. A search returns 64 tracks at most, so it missed the near rivals, and wrong ids rose from 19 to 71.
- Letting a ship at anchor keep its place in a merge with a newcomer. It changed nothing, since the wrong merges were between two old tracks.
