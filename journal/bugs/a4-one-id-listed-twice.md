# Two different reports under one `seq` are both saved, and listed under one id, if they are in different cells or 8 s apart

- State: open
- Kind: data
- Found by: the outside audit
- Test: `ShardReplicaTest.anIdIsListedOnceThoughItIsReusedSecondsLater`

Ids are looked for only in the report's own cell and window. Nothing is lost, and it takes a sensor that breaks the interface's rule. No fix has been
tried.
