# Some lists are cut at a limit, and do not say so

- State: fixed
- Kind: reads
- Found by: saving 25,000 late positions, of which `/v1/last-known` listed 20,000
- Test: `StatedLimitsTest.aFullTableSaysUpToWhenItLacksPositions`

Each limit on a reply was then looked at. Zones, emergencies, alerts, the audit log, passages and pages of history already said so, or refused. These did not:

| reply | limit | now |
| --- | --- | --- |
| `/v1/last-known` | 20,000 identities | `more`, and `dropped_until`. The oldest now go in whatever order they came, or that time would not be true. |
| `/v1/search` | `limit` | `more` |
| `/v1/bearings` | 16 of a sensor, 500 sensors | `more` |
| `/v1/sensors` | a node's ledger | `more` |
| `/v1/tracks/{id}` | 100 merged tracks, 24 hours | `more`, `trail_from` |
| `/v1/history?name=` | 100 identities | Status 400, as for so many `identity` |
| `/v1/observations?track=` | 1,000 merged tracks | A gap, up to the present |

One limit remains, and is only documented: a playback by identity follows up to 1,000 of that identity's tracks in a quarter of an hour.
