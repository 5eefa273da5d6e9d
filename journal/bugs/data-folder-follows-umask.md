# Other local users could read a data folder

- State: fixed
- Kind: access
- Found by: an independent check of 0.9.0
- Test: `LauncherTest.aNodeRunsPrivatelyInASmallContainerThatForbidsProgramsInItsTemporaryFolder`

Folders and files followed the umask. A node now closes its data folder at each start, so an old one is closed too, and the launcher sets the umask for
the commands that keep data. That also covers a volume that another user owns, whose mode a node cannot change.
