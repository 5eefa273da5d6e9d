# After an outage, a track's id, name and trail carry on with a ship that is well off its course

- State: fixed
- Kind: picture
- Found by: the `outage` scenario, and traced by an independent test of the tracker
- Test: `OutageTest`

After 95 s down, about one id in a hundred went on with another ship.

`Tracing` and `Identities.awaitsFix` let an id go on if no rival lay within one reach. The rules that then joined it to a ship used others, up to ten times as wide.
A nameless track was merged with any new one within 1.5 km. A ship at rest took plots from 80 m off and more. And one fix, though 25 s old, made a named track count as seen.

`Blindness` now gives one reach, which lies within that of `Tracing`. It binds plots, other ships' fixes and merges alike, and is at most 30 m for a named ship. A fix that is
old when it comes does not end the blindness.

Joining within the whole of `Tracing`'s reach still gave a fast ship's id to a newcomer 700 m off, so it is half of that.

It costs ids: a nameless ship that has turned, or that crept at a knot or two and was taken to be at rest, gets a new one. On four seeds of `outage` with 3,000 objects:

| | 0.6.0 | now |
| --- | --- | --- |
| names on another object, % | 0.39 | 0.31 |
| id switches an object-hour | 25.6 | 25.9 |
| on the screen; live, % | 97.87; 95.73 | 97.89; 95.77 |
| long doubles; with unconfirmed tracks counted in | 0; 63 | 0; 65 |

A ship that comes to the very place where another should be still gets its id. That remainder is [b10](b10-name-passes-between-ships.md).
