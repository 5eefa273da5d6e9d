# A save under Areas that failed after its form was closed said nothing

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `orders.test.ts`, "a save that fails after its form has been closed still says so"

The outcome was shown only in the form. If that has gone, a failure now appears above the map, as a correction's does, until it is dismissed.
