# The test that areas reopen beside another sender's flood was removed when it failed

- State: fixed
- Kind: tests
- Found by: a review of the tests' history
- Test: `TriageTest.areasReopenBesideAnotherSendersFlood`

It hid [E6](e6-refused-after-own-flood.md). It is back with its rates and times, on the real tracker. All six cases failed before that fix.
