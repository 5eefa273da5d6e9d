# One flipped bit in `name-repeats/` kept a node from starting

- State: fixed
- Kind: stalls
- Found by: an independent test of the fixes
- Test: `SpoolFolderTest.aDamagedFileIsPassedOver`

[Those files](late-voyage-after-all-restart.md) had no checksum, and nor had those of unsaved deeds and sessions. No release had this. All now begin with one, and a damaged file is logged and passed over.
