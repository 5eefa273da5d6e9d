# On links with about half of what they need, connections stall, leaders resign, and too little is saved

- State: open
- Kind: overload
- Found by: the fault suite
- Test: none, since the simulated links of `NarrowLinkTest` do not stall as real TCP does

Real links at 40% of the need saved 30% of the reports, where 34 is asked. At 45% they saved 27%, for 38. At 55%, connections crawled 14 times in 15 s, and a leader resigned. Snapshots have also got 503 throughout such a shortage.

[The links' budget](../link-budget.md) has the runs, and what was tried. The stalls are not traced.
