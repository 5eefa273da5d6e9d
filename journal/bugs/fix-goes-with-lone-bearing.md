# A fix goes when one direction finder reports again alone

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `bearings.test.ts`

Only each finder's newest bearings were crossed, and those must be of one moment. Now each finder's newest is crossed with the others' of
its own moment, and the fix says its age.
