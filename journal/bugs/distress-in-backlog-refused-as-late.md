# Distress early in a long stall is refused as late, and raises no alarm

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes
- Test: `BacklogTest.distressThatWasHeldUpForTooLongIsStillRaised`

Dating a backlog truly made its old distress late, where the wrong date had let it through. The feed still sends the report under its true time, and
`LateSignals` adds each craft's last signal as of now, with a grown error.
