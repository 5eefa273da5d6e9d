# A node that takes over 2.5 s to fetch a change, or has `serve_in_minority`, can show a name older than a confirmed one

- State: open
- Kind: reads
- Found by: a review of the fix for stale names
- Test: `ContactTest.soItIsIfThatNodeIsHeardButCannotFetch`

[The wait](names-stale-on-cut-off-node.md) ends after 2.5 s, or one node behind a bad link would stop every feed's names. A cure would have such a
node refuse all reads, which would cost its officers the picture for the sake of a name.
