# Replacing a dead node disabled the consoles that had been loaded from it

- State: fixed
- Kind: console
- Found by: an independent test of the console over HTTPS
- Test: `BrowserPolicyTest.aPageThatARemovedNodeServedMayCallTheOthersButNoPageMayCallThatNode`

The page still said LIVE, but *Acknowledge* failed and a zoom froze the picture. One list of addresses said both whom a page may call and whose pages may call, and a removed node was taken off it.

A removed node's pages may now go on calling. That gives whoever has its key nothing, since only a token grants access. No page may call the removed node. [A page still cannot use a node that was added after it was loaded.](added-nodes-are-never-used.md)
