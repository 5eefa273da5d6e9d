# The audit log could drop deeds while a slow archive was taking them

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `AuditLogTest.roomThatOtherNodesTakeAtOnceDropsNothing`

A deed that found the registry's share full waited for the archive, and dropped the oldest if the share was then full again, as when other
nodes had just taken the room. Now deeds are dropped only if the archive has failed or has not answered in 30 s.
