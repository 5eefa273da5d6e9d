# A shard that is added during an upgrade can lose saved observations after going back to 0.12.0 and to old disks

- State: fixed
- Kind: data
- Found by: an independent test of the logs' fixes
- Test: `FirstEraTest.aLogThatBeginsDuringAnUpgradeKeepsToTheClock`

Its empty log drew an era up to 28 days past the controller's, which was the clock's. Two boots of 0.12.0 from one snapshot then took the same next era, and 119 saved observations vanished in the one run that went so far. No release had this. Below level 3 such a log now keeps to the clock. [A slow clock](slow-boot-before-going-back.md) is a bug of its own.
