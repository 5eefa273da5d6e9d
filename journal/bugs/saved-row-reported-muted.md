# Saved reports are reported as refused, if their sensor is muted while replies are lost

- State: fixed
- Kind: feeds
- Found by: an independent test of the clients
- Test: `SenderTest.aRefusalAtTheGatewayLeavesARowInDoubt`, `FeedTest.aReportThatWasMutedSinceARestartIsOfUnknownOutcome`

A gateway refuses `muted` and `forbidden` before any worker has looked for a repeat, yet the client took that as final for a row in doubt.
`Verdict.ignoresRepeats` now names such refusals, and both the sender and a restarted feed report the outcome as unknown.
