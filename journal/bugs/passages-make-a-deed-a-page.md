# Each page of a search for passages is a deed of its own

- State: open
- Kind: access
- Found by: an independent test of access
- Test: none yet

Its shape comes by POST, so [the list of granted exports](export-missing-from-audit.md) would have to compare bodies too. This comes from reading.
