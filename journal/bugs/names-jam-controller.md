# With a coast's worth of names, the feeds jammed the controller, and revoking a token failed

- State: fixed
- Kind: stalls
- Found by: an independent stress test
- Test: `TableTest.decidingAndApplyingAChangeCostsLittleHoweverLargeTheTable`, `NameWriterTest.postsThatWaitGoInOneChange`

With 60,000 ships named, one new name took 240 ms. Each change copied the whole table three times and decoded every name again. Fifteen feeds filled
the queue, their retries fed it, and a revocation waited 14 s behind them.

A `Table` now shares the parts that an edit leaves alone, and tells which keys differ, so the directory decodes only those. Each node joins the posts
that wait into one change. The controller takes changes of tokens first, and drops a request whose caller has given up. A node holds 256 posts of
names, and refuses more with 429.
