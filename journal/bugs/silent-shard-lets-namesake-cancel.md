# While a shard was silent, or just after a node's pause, a namesake's cancellation ended a real alarm

- State: fixed
- Kind: distress
- Found by: an independent check of clients' requests
- Test: `AlertDeskTest.aNamesakeOnASilentShardCancelsNoAlarm`

A pause of 3 s ended 18 and 25 of 40 alarms. After 2.5 s a gateway decided on the answers that it had, which is right only for a call.

A cancellation now needs two rounds of answers, the last from every shard. The cost is a 503 for it while any shard is down.
A feed keeps it until then, and sends cancellations apart so that they hold up no call. One test had asked for `over` beside a silent shard, and now asks for the refusal and for `over` afterwards.
