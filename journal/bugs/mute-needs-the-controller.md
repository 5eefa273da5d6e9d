# Without the controller, an admin cannot mute a sensor that floods the cluster

- State: open
- Kind: overload
- Found by: a reading of the code for uses of the controller
- Test: `RegisteredReadsTest.aFloodingSensorCanBeMutedWithoutTheController`

A mute is a row in the registry, so it gets 503 while most of the controller's replicas are down. Revoking the sensor's token does too. Until the controller is back, stop the feed or block its address.

Nodes could pass a mute among themselves, as they do a feed's health. But a mute also silences distress, so every node must come to agree on its end, through splits and restarts. That has not been built.
