# A test of the Java sender could hang for ever

- State: fixed
- Kind: tests
- Found by: CI
- Test: `SenderTest.waitsForANodeThatIsSlowButReady`

Its fake clock moved only when it was read off the sender's timer. If a probe was answered before its callback was attached, the timer itself noted the answer, and no further probe was ever due. A real clock cannot do that.
It hung in 4 of 182 runs on busy cores, and in none of 1,033 once each answer waited for the timer. A `@Timeout` now runs its test in a thread of its own, so that it always ends it.
