# In a long outage, reports that never reached a node are reported as perhaps saved

- State: fixed
- Kind: feeds
- Found by: an independent test of the clients
- Test: `SenderTest.aRowThatNeverReachedANodeIsLateAndNotInDoubt`

Every failure counted as doubt, also a refused connection. Such a row is resent as before, but if all its attempts failed to connect it ends as
`late`.
