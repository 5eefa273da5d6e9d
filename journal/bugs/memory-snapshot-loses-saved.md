# A virtual machine that is restored with its memory can lose saved reports, if the only other node that has them fails

- State: open
- Kind: data
- Found by: a review of the design
- Test: `OneDiskTest.aMachineThatIsRestoredWithItsMemoryElectsNoLeaderThatLacksASavedEntry`

The node then holds the same bytes, marks and clocks as one that was paused, and no gate runs. [The vote gate](../vote-gate.md) has the proof. Only the hypervisor's generation id differs,
which depends on the platform and has not been tried. Restore the disk alone, and boot.

It is open until that has been tried.
