# An untimed AIS backlog at the start of a link was dated whole minutes late, if it drained slowly

- State: fixed
- Kind: feeds
- Found by: a reader of the code
- Test: `BacklogTest.soDoesAFirstOneThatDrainsSlowly`, `BacklogTest.aFirstBacklogThatBreaksOffIsRefusedAloudButForItsDistress`

At twice the usual pace, 400 of 400 reports were saved with times up to 87 s late. Such a backlog is now [held to its end](../first-ais-backlog.md), and logged if it has none.
What seconds cannot tell is [a limit](ais-backlog-that-seconds-cannot-tell.md).
