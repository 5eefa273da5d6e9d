# As a link narrows, a reader can get accepted reports after 3 s

- State: open
- Kind: overload
- Found by: a review of the records
- Test: none yet

See [narrow links](../narrow-links.md), and run `harbor-watch faults narrow-links`.
