# The Java sender reports a saved row as late if its machine's clock is off

- State: fixed
- Kind: data
- Found by: an independent test of the feeds
- Test: `SenderTest.lateIsNotBelievedOnceTheClusterMayHaveForgottenTheSavedCopy`

`Packet` judged by the machine's clock whether the cluster could have forgotten a saved copy. It now uses the cluster's time.
Without that it takes the row to be as old as a saved one can be, so a few more outcomes are unknown.
