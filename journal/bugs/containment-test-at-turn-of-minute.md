# A test of playback fails if the minute turns as it begins

- State: fixed
- Kind: tests
- Found by: a run of the tests on five cores
- Test: `containment.test.ts`

It expected "0 tracks" for the last ten minutes of a cluster that had recorded nothing. From reading: such a cluster's history begins with
the current minute (`ShardReader.answer`), so once that turns, the whole period lies before it, and the page says that nothing is kept. The
test now records a distant ship first. Its assertions are as before.
