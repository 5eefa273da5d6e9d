# Radar masks: what a mask may decide

**The problem.** The [first masks](a-ports-edges.md#radar-masks) kept a track from ever becoming live. But some eighty rules read "has been live" as "is an object".
So a car was nobody to the guards of a casualty, and a boat whose track broke became a car. Independent tests found five faults of this kind within an hour.

## The options

| option | result |
| --- | --- |
| A second fact, "proven", which each guard asks | Not built. Each of the eighty places must be judged, and each new rule can forget it. |
| Set "has been live" on masked tracks, and leave them tentative | Not built. Rules that ask "is live" would still differ, and 0.14.0's nodes would show the cars. |
| Track as if there were no mask, and change only the row | Chosen. With and without a mask, the tracker does the same. |

The row of a masked track says that it is tentative and has never been live. The truth is in an optional piece of its tracker state (`MaskState`), so a node of 0.14.0
finds a track that it masks by itself. A merge of a masked track with a shown one is shown. So a boat that stops dead, or is found after an outage, keeps her id as she would elsewhere.

Three rules hide one track behind another, and those needed a word each: a shown track is never a part or a suspected double of a masked one, and is not merged with one that moves otherwise.

## A boat that gets a new id

That still left every boat whose track breaks for good. Two classes look for her.

- `MissingBoats` starts from a shown track that has fallen silent. A new track on her course is live. If there is none, every new track within her reach is shown as unconfirmed.
- `Exchanges` starts from a masked track that is new or has changed its velocity. It is shown if it has met a shown track and moves more as that did, or has left a shown track at rest.

These are the failures in 100 seeds of `BoatsInMasksTest`, with plots good to 10 m.

| scene | 0.14.0 | only the row differs, with `MissingBoats` | with `Exchanges` as it is now |
| --- | --- | --- | --- |
| A second radar sees her, at the same or a slower rate | 60 to 100 | 0 | 0 |
| A car takes a person overboard | 82 and 92 | 0 | 0 |
| Six boats in a gap of 45 to 400 s | 100 | 0 to 3 | 0 to 2, mostly a turbine that is shown |
| She turns along a road at 8 m/s, 50 and 30 m off | 13 and 32 | 0 and 4 | 0 to 1 |
| She calls at a turbine, and leaves | 100 | 78 to 85 | 0 |

## What failed

- **Being shown spread like an infection.** At first any shown track could pass it on. Clutter that ended beside a road showed its lamp posts, and those showed cars.
  A road that was masked while its cars were shown never emptied. Now a track that vanishes in plain sight must have had good plots for ten seconds, and a slow one that is only perhaps a boat passes that on at most three times in a row.
- **Looking for her for only 25 s** lost every boat that changed her speed or course in a shadow of 30 s, which an independent test showed at once. The search now lasts five minutes, or until a track is found.
  That let a car that had left a road show the next one 3 km away, so a fast track is looked for only for a minute, and not if it has gone about.
- **Weighing the candidates of a boat that has manoeuvred** was dropped unbuilt. By `Voyage`, a car at her old speed is a thousand times likelier than her stopping, so she would be hidden.
- **A filter's own velocity** showed six cars in ten minutes beside a boat that never came near. `Exchanges` uses legs of 8 s along the trail, and never extends a trail backwards.
- **Giving her id to the new track, and hiding the old,** would keep the screen clean. But a wrong guess would hide her, so both are shown.

## The cost

A turbine at which a boat has vanished stays on the screen as unconfirmed, until a supervisor ends it. After a gap in which a boat has turned or stopped, the cars within her reach are shown as unconfirmed until they leave.
Where there are masks, each plot of a track that is not yet shown costs one look-up. [Some boats are still lost, and some cars stay](bugs/mask-misjudges-a-track-in-a-crowd.md).
