# A node that returns to a lightly loaded cluster stops saves for over a second as it takes its first worker back

- State: fixed
- Kind: stalls
- Found by: a test of kills and returns, with a core for each node
- Test: `WarmUpTest.besideALightLoadThatOthersCarryItRehearsesBrieflyOrUntilItMustWork`

A node rehearsed the workers' code if the cluster was idle, or if some shard had over 10,000 reports a second. In between it did not, so its first worker loaded and interpreted every class.
It now rehearses for 5 s while it has no worker, and passes requests on meanwhile. Its workers so come back about 5 s later.

These are the slowest answers to a report for every shard, sent ten times a second to another node:

| three nodes | the kill, s | the first worker back | the second |
| --- | --- | --- | --- |
| One core each, 10,000 reports a second, before | 0.05, 0.14, 0.06 | 1.45, 1.35, 1.33 | 0.19, 0.11, 0.19 |
| The same, after | 0.12, 0.10, 0.10 | 0.16, 0.48, 0.31 | 0.08, 0.06, 0.22 |
| Two cores each, 100,000 a second, which always rehearsed | 0.15 | 0.08 | 0.09 |

**A wrong guess** was that the controller hands workers back too soon, or too many at once. It already gives one at a time, and the second costs no more than a kill. So it was left alone.
`harbor-watch faults hand-back` shows the stall. A hand-back in the midst of a flush has not been timed.
