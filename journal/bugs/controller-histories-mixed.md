# After two starts from the same old disks, nodes could mix two histories of tokens and zones

- State: fixed
- Kind: data
- Found by: a reading of the controller
- Test: `ControllerTest.twoHistoriesFromOneOldDiskAreNeverMixedWhateverTheClockSays`

A version leapt to the clock's second, or by a fixed amount. With a clock that was set back, two histories could share versions, and
a returning node added the entries of one to the state of the other. If the abandoned one had the higher version, every node took it.

A leap now lands at a scattered version, and the state records its leaps, which tell an ancestor from a rival. A leader takes only a
state that descends from its log's, and leaps over any other. A copy that the controller has confirmed takes a rival only from the
controller.

Leaps that 0.12.0 made are not recorded, so states from before the upgrade are still told apart by their versions alone.
