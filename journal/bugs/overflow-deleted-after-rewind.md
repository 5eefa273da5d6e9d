# After the controller went back to old disks, a returning node deleted the last copies of old deeds and alerts

- State: fixed
- Kind: data
- Found by: a reading of the overflow
- Test: `OverflowTest.whatARewoundRegistryHasForgottenIsListedAgain`

A file that the registry did not list was deleted after ten minutes, though the registry might only have forgotten it. No release had this.

A removal now leaves a row, and only that lets a file go. Any other file is spread and listed again within 30 s. The last 2,000 removals are kept, so
a node that has missed more brings back files that are then removed again. On three real nodes, two of them from old disks, the third's files came back.
