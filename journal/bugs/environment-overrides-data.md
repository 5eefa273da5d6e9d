# A command with `--data` acted on the cluster that `HARBOR_WATCH_URL` named

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `ClientOptionsTest.aFolderThatIsNamedWinsOverAnotherClusterInTheEnvironment`

With the manual's own `export` line in the shell, `backup --data drill` copied the real cluster, and `sensor --data drill mute` muted a real radar. The parser filled `--url` from the environment, and `--url` wins over `--data`.

An environment that has addresses is now taken to describe one cluster, and `--data` sets all of it aside. A token alone in the environment still counts, since that is how someone without the admin's uses a folder's addresses.
