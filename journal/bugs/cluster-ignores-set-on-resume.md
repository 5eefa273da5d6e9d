# `cluster --set` was ignored in silence on a folder that existed

- State: fixed
- Kind: reads
- Found by: an independent test of the operator's tools
- Test: `ClusterCommandTest.aSettingThatTheFolderLacksIsRefused`

Whoever raised `history_hours` in that way lost the history that they meant to keep. A setting that differs from any node's file is now refused by name.
It is not applied, since some are fixed at founding. The same command line as at the first run still resumes.
