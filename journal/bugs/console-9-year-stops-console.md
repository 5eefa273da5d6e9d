# One digit too many in a year stops the whole console, with its distress bar

- State: fixed
- Kind: distress
- Found by: an independent test of the console
- Test: `containment.test.ts`

Typing 20277 as the year of a playback's end gave "Invalid time value", and the whole page was replaced by that error. The form made `NaN` of the
date, and the page had one error boundary, at its root. A lost graphics context did the same, and an error in a map effect ended the picture's loop.

The form and the address now share one check of a period. Each panel has a boundary of its own, the chart's effects report to the chart, and the
picture's loop outlives an error.
