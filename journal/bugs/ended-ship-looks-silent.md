# A ship that a supervisor ended looks as if she had fallen silent, and search misses "IMO: 9321483"

- State: fixed
- Kind: console
- Found by: trying the console as officers would
- Test: `panel.test.ts`

The panel now names the correction that came just before the end, with who made it and when. Search allowed only one character between "IMO" and the number.
