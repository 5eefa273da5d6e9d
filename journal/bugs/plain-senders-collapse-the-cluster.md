# With a little too little CPU, senders that time out and resend delay accepted reports by up to 30 s

- State: fixed
- Kind: overload
- Found by: the yardstick
- Test: `ImpatientSenderTest.aFlushThatIsTooLargeLeavesFewReportsInDoubtAndCostsNoLiveOne`

Workers refused reports after their senders had given up, and gateways asked for every refused body again each second. [One deadline](../one-deadline.md) has the trace and the runs.
`FloodedGatewayTest.liveReportsAreReadBesideABacklogThatIsAskedToWaitLongerAndLonger` shows the gateway's part.

[Deeper shortages](resends-are-late-in-a-deep-shortage.md) needed more.
