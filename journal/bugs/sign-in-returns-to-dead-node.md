# After the page's own node has died, signing in returns to that node and fails

- State: open
- Kind: access
- Found by: an independent test of the console
- Test: none yet

The provider is told to return to the page's own address. It could be given the node that is in use. No fix has been tried.
