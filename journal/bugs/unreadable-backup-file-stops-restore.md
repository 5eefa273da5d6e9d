# One unreadable file stopped a whole restore, even with `--skip-damaged`

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `BackupRunTest.aFileThatCannotBeReadIsNamedAndCopiedAgain`, `BackupTest.anEarlierReleasesBackupLoadsAndTheClusterReportsWhatWasUnreadable`

Only a missing file or a wrong checksum counted as damage. Any other failure to read ended `backup` and `restore` with an error that named no file.

Every such failure now counts as damage, and is printed with the file's name. The manifest's copy is read only if the manifest fails. With
`--skip-damaged`, each file is judged as it is loaded, so the sound parts of a damaged item are loaded too.
