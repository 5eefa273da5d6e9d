# One wide `collision` rule over a busy harbor stalls its reports, distress too, for over 4 s

- State: fixed
- Kind: stalls
- Found by: an independent test of the stated limits
- Test: `RuleAlertsTest.aSearchThroughMillionsOfPairsIsSpreadOverSteps`

A sweep looked at up to 50 million pairs in one step, and only put off the next sweep. It now stops when [its budget](pair-rules-stop-shard.md) is spent, and goes on in later steps.
It finds pairs by where they were when it began, and judges them by where they are. Pairs that have holds are reviewed meanwhile.
It also took the widest limits of any zone in the cluster, and now takes those of the rules that apply to its tracks.
