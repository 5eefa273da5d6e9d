# A PAN-PAN is row 201, with no sound or button of its own

- State: fixed
- Kind: distress
- Found by: an independent test of the console
- Test: `storm.test.ts`, "a PAN-PAN has a button and a tone of its own behind hundreds of alerts that wait"

It is a `warning`, so it stood behind every zone's alarm, and only the gravest alert sounded. It now comes before alarms, has a button under the list, and has a tone that plays beside the gravest other.
