# A test of the Java client could hang the whole build

- State: fixed
- Kind: tests
- Found by: a run of CI that did not end in 90 minutes
- Test: `SenderTest.waitsForANodeThatIsSlowButReady`

The output did not say which module hung, since each is printed only as it ends. A run on overloaded cores then hung in this test. That
it was the same hang is inferred.

The test moved its clock when the request arrived. If that was before the sender had noted the request's start, the node never looked
quiet, was never probed, and never answered. `@Timeout` only interrupts, and `join` ignores that. With a pause of 1.5 s put between
sending and noting, the old test hung and the new one passed. It now waits until the sender has read the clock; its assertion is the same.

`run-tests` ends a module that hangs, prints its threads, and closes with a line for each module.

Wrong guesses: the simulation's heap, a new test of a hanging archive, and several Mavens downloading at once.
