# A period that ends when it begins is answered with "Nothing is kept"

- State: fixed
- Kind: reads
- Found by: an independent test of the console
- Test: `containment.test.ts`, "a period or an address out of range"

The form let it through, and the loader took any empty span for one outside the history. The form now says that a period must end after it begins.
