# A healthy `remove` said of each other node that it was waiting

- State: fixed
- Kind: tests
- Found by: a trial as a new user
- Test: `AdminTest.aNodeThatIsOnlyTakingACopyIsNoHindrance`

Every new copy waits to catch up before it votes. `remove` and `drain` no longer count that as a hindrance, and `status` still shows it.
