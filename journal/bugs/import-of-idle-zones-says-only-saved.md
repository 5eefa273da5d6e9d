# An import of zones with no rules says only "Saved."

- State: fixed
- Kind: console
- Found by: trying the console as officers would
- Test: `orders.test.ts`

Such zones raise nothing. The reply now counts the zones and those with no rule, one rule can be chosen for all of them, and a refusal gives the form's word beside each key.
