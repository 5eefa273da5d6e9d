# With nearly full disks the picture freezes and then empties, while officers are told that it is live

- State: fixed
- Kind: overload
- Found by: an independent test of the core
- Test: `TriageTest.officersAreToldThatFullDisksHaveClosedTheirWater`

Each report was refused at once, so no queue formed and the worker never counted as strained. All 48 ships were gone after 75 s, and only `/readyz` told.

A worker with no room now reports every area in which it has a track or is offered a report as closed, so views hatch that water and announce it.
Its tracks still end, as in any long outage. [Playback marks that time](playback-hides-closed-water.md).
