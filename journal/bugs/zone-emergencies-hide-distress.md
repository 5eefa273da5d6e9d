# A zone's emergencies hide a real distress call

- State: fixed
- Kind: distress
- Found by: an independent test of the console
- Test: `storm.test.ts`

210 alerts of a rule with the priority `emergency` were older than a beacon, and took all the rows. A call now comes before a rule's alert
of its priority, and always has a row. Alarms have their own colour.
