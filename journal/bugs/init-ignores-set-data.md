# `init --set data=…` was accepted and had no effect

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `NodeFileTest.aSettingThatWouldBeOverwrittenIsRefused`

The node kept its logs on the system's disk. The settings went into a template, over which each node's own keys were written. Those keys are now refused by name. Honouring them would give nodes on one host the same folder and ports.
