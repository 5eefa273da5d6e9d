# A slow save of one alert's note closed another alert's log, and what was typed there was lost

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `shared-alerts.test.ts`, "a slow save closes no other alert's log, nor its own if more has been typed"

A form closed whatever was open when its save ended. Zones' forms and sketches did the same. A save now closes only its own form, and an alert's log stays open if its note has changed meanwhile.
