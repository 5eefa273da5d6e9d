# As a link narrows, a reader can get accepted reports after 3 s

- State: fixed
- Kind: overload
- Found by: a review of the records
- Test: `NarrowLinkTest.soDoLinksThatNarrowToAQuarter`, `LinkBudgetTest`, `SheddingTest`, `CrawlTest`, `PathChangeTest`

On links with 77% of the need, `harbor-watch faults narrow-links --objects 3000` froze the picture for 20 s. In the simulation, links with a quarter of the need made reports 10 s late.

The logs backed off, but ghosts, forwarded reports and readers' fetches did not. And behind a shaper with a short queue, TCP stalled for seconds while the link was idle.
Each link now has one budget, and a connection that crawls is made anew. [The journal](../link-budget.md) has the causes and the runs.
