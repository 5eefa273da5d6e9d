# A call owns its casualty

## The problem

In 0.14.0, distance answered three questions: is this the same call, whose craft is it, and is it the same casualty? A case did not keep its calls, so later rules guessed at them.
With no fault, a close ended other ships' alerts, and a PAN-PAN moved a MAYDAY 600 m. In a restart, 57 of 100 resent calls had two alerts.

## The design

A call has a key: a hash of its sensor, date, kind, words, and stated identity, place and track. `MadeCalls` keeps a case's newest 16 keys of sensors, and 32 calls of officers whole.

- A resend is an equal key, and a close ends another alert only if it had all that one's keys. The close of an officer's call is also filed under its key, so every shard knows a late resend.
- A case with an officer's call does not answer to "no identity". That one condition keeps every rule about nearness away from it.
- `KeySearch` finds twins and named tracks by letter, as `Search` does for identities.
- `SharedTrack` keeps an officer's alert apart from another on its track while only a guess or a correction ties them. The first version merged them, and three of five finds against it came of that.
- `Gravity` says which call gives the words and the place.

All of it is in optional sections. A case that a worker of 0.14.0 has saved loses them. Its officers' calls are then rebuilt from the alert, and its sensors' count as unknown, so no close of another alert ends it.

## What else was weighed

These were judged by reading, and not built.

| option | why not |
| --- | --- |
| An invented identity for each call, as the console had for marks | It reaches webhooks, and protects only the console's calls. |
| A smaller radius | Two swimmers can be 10 m apart. |
| Let a ship's own cancellation end an officer's call | The voice call may be about something else, and a namesake may have sent it. A close costs one click. |
| Put a person overboard on the ferry's track too | Her own calls would join it, and a second person's place would become a note. |
| Let the gravest kind give the place | A beacon's first position can be 20 km wide. Only priority, and who gave it, count. |
| Ask for twins every second, as for identities | A flood of nameless calls would fill every letter. Once is enough, since letters wait for their shard. |

## What it costs

Two reports of one casualty by position are two alerts, and so are an officer's and a camera's. An officer must close a call that the ship has cancelled.
A listed call shows the officer's position, and a sensor's newer one only as a note. Each nameless call with no track adds nine bytes to one letter to each shard.

## The guard

`CrowdedRescue` tells seeded stories of up to 24 turns within a mile of a shard's edge, with namesakes, resends, closes, cancellations, silent shards and killed nodes.
`CallLedger` judges the alerts and tracks after each turn. Seven planted faults must each break their own rule. It has no masks, and its boats lie still.
