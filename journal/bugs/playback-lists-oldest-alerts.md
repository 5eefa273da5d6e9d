# Playback lists only the 200 oldest alerts, keeps old ones after Load, and gives them today's names

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `storm.test.ts`

It now lists all distress and the 200 gravest, and says when there are more. Load asks again. `GET /v1/alerts` for a period gives the names
of the time when each was raised, as an incident does (`incident.test.ts`).
