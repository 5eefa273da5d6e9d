# A name was answered as saved, and never written, on a node whose copy was a moment old

- State: fixed
- Kind: data
- Found by: an independent check of clients' records
- Test: `NameWriterTest.aNameIsSavedThoughThisNodesOldCopyHasItAlready`, `NameWriterTest.theLastOfOneRequestsNamesForAShipIsKept`

A ship was named FIRST, then SECOND, and then FIRST again through a node that had been paused. That node's copy still said FIRST, so it answered
"saved" and wrote nothing. A request also ignored its own earlier entries.

`NameWriter` now answers from the copy only after the controller has confirmed it. A change names the values that it replaces, and its callers'
tokens, and the controller refuses it if any differs. It is then worked out again. A post that changes nothing now takes up to 100 ms more, and gets
503 while the controller is down.
