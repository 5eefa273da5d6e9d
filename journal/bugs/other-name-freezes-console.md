# A console that was opened under another name of its node, such as the full one, never leaves that node when it dies

- State: open
- Kind: console
- Found by: an independent test of the console over HTTPS
- Test: `BrowserPolicyTest.soIsOneThatWasOpenedUnderItsFullName`

The cluster was made with `--hosts north,middle,south`, and the page opened at `https://north.coast.test:8401`. When node 1 was killed, the page said FROZEN and missed a MAYDAY. The other nodes allow calls only from the addresses in their files.

Allowing any name that begins with a node's would let in `north.elsewhere.example`, and a node's certificate need not list the others' names. Neither was tried.
Left to try: nodes tell each other the names in their certificates. Meanwhile, open the console at the address that `status` shows, or behind [one address](../../docs/operations.md#one-address).
