# "Who was here?" refuses a period under 14.4 minutes

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `incident.test.ts`

The field's least value was 0.01 days. It is now 0.
