# A replaced admin token worked again on the next node that was added

- State: fixed
- Kind: access
- Found by: an independent test of the operator's tools
- Test: `TokensTest.aReplacedFoundingTokenComesBackWithNoOldFile`

Each node took the founding token's hash from its own file, and `add` copied it from a file that the operator had not edited.

The cluster's state now holds the one founding token, and the hash that each node last had in its file. When a known node returns with a new hash, that becomes the token
on all nodes, and the old one is never honoured again. The file of a new node, or of one with an empty disk, changes nothing.

**Cost.** A hash cannot be set back. After a slip, make another token.
