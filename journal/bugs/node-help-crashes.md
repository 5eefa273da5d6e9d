# `harbor-watch node --help` crashed in the launcher

- State: fixed
- Kind: tests
- Found by: an independent check of 0.9.0
- Test: `LauncherTest.anOptionInPlaceOfTheNodesFileIsLeftToTheCommand`

The launcher passed the option to `grep` as the node's file, and then took the help of `grep` for heap options.
