# The console could discard a half-typed MAYDAY, a note or a drawn zone

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `areas.test.ts`

- Esc closed the form of a call or a note, and what was typed was gone. It now asks first, as it does for a drawing. In a track's note it only leaves the field.
- The key `d` did nothing while *Areas* was open. It now opens the call's form over any other.
- A zone that was closed by a click one pixel off its first corner was refused as "Self-intersection", and the only way out discarded it. Such a click now lands on that corner, and the form leads back to the drawing.
- A hold's reason had to be typed again after a refusal. It is now offered again.
