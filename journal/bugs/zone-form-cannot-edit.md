# A zone with a fractional radius, or a space in an exception, cannot be edited

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `orders.test.ts`

The radius had a step of 1, and exceptions were split at spaces. Both are now taken. The form names a zone's heights and schedule, and a key
on the list of rules opens it instead of adding one.
