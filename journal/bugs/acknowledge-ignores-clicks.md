# Acknowledge ignores clicks in silence while alerts arrive

- State: fixed
- Kind: distress
- Found by: an independent test of the console
- Test: `storm.test.ts`

Any row that changed its index made the whole list deaf for 400 ms. `SteadyList` now compares places on the screen, refuses a click only on
a row that has just taken another's place or just after another click, and says so. The list does not scroll under the pointer for one more
alert of the same rank.
