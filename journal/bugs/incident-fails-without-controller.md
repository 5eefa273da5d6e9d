# Without the controller, an incident could not be exported, and the request hung for 34 s

- State: fixed
- Kind: reads
- Found by: an independent test of replicas and reads
- Test: `WithoutControllerTest.whatTheManualDoesNotListGoesOn`

The bundle lists the holds, and asked the controller for them ten times. It now takes them from the node's own copy, as it does zones and notes.

The test tries every route of the interface on seven nodes without the controller, and reads from the manual which of them may get 503.
