# Without the controller, no node took over a webhook that its sender could not reach

- State: fixed
- Kind: distress
- Found by: an independent test of replicas and reads
- Test: `WebhookSenderTest.soItDoesWithoutTheControllerAndStopsOnceTheFirstCanAgain`

With three of seven nodes dead and a firewall between the lowest survivor and the receiver, none of ten casualties was posted. The count of failing nodes was a row in the
controller's registry, and a failure to write it was ignored.

A node that fails now also tells the higher nodes itself, each second, and they heed that for 5 s. The row stays, since it outlasts a restart and is all that nodes of 0.14.0 read.
