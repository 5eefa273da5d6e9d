# Until `finalize`, a cluster with over 32 MiB of state can mix two histories after a start from old disks

- State: open
- Kind: data
- Found by: a reading of the controller
- Test: `ControllerTest.aLargeStateLeapsAtARestartBeforeTheUpgradeIsFinalized`

Such a state [skips its leap](many-zones-crash-every-node.md), since 0.12.0 reads no leap but the whole state. A newer disk that
returns then shares versions with the others. Only 0.12.0 lets zones grow so far below level 3.
