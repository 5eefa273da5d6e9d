# After an outage, a nameless ship's id now and then goes on with a neighbour, and rarely a name does

- State: open
- Kind: picture
- Found by: the `outage` and `factory-identity` scenarios
- Test: `OutageTest.aNamelessShipsIdDoesNotPassToOneThatHasTurnedAndComeToItsPlace`

[One reach for unseen ids](b1-wrong-ship-after-outage.md) had left two causes that are now mended:

- A named ship that made under about two knots did not wait for its fix, and took the plots of whatever had come to its place. After a downtime, any ship under radar that was not surely at anchor
  now waits, as unconfirmed.
- Two ships that had both been live were merged in the first seconds, before any scan had seen them together. For 20 s, two such tracks are known to be apart unless they touch.

Each id was followed by the true sources of its reports, in six new runs of `outage` with 3,000 objects:

| ids on another ship | before | now | of which a new ship on the very berth of one that left |
| --- | --- | --- | --- |
| of 6,876 named | 21 | 5 | 3 |
| of 10,923 nameless | 43 | 43 | 25 |

On three more seeds, names on another object fell from 0.26% to 0.22%, the shares on the screen and live stayed at 96.6% and 93.5%, no object was live twice for over 10 s, and doubles with unconfirmed
tracks counted in rose from 120 to 125.

No rule can find the last column, short of giving every ship at anchor a new id: its plots are those that the first ship would have given. Most of the rest are nameless ships at anchor 15 to 50 m apart.
Ships that share an MMSI can still swap tracks, and a takeover forgets that a track awaits its fix. `ShortfallsTest.noNameIsShownOnAnotherShipAfterAnOutage` also still fails, in part because the scorer matches by place.

Tried, and not kept:

- Ending a nameless track if any ship could have come to its place, on any course. It passes the test above, but saved 1 id of 43 and ended a quarter of the tracks in a lane.
- The same with one wide search. A search returns 64 tracks at most, so it missed the near rivals, and wrong ids rose from 19 to 71.
- Letting a ship at anchor keep its place in a merge with a newcomer. It changed nothing, since the wrong merges were between two old tracks.
