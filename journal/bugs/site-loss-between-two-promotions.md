# A site that is lost just as a moving shard has four voters, two of them there, stops that shard until it returns

- State: fixed
- Kind: stalls
- Found by: a developer
- Test: `CalmLogTest.aChangeOfMembersOutlastsTheLossOfAnySiteAtAnyStep`

Voters changed one at a time, so a log passed through an even number, as a rule for one commit. No order helps: any four of 2+2+1 nodes have two in
one site. They now change by [joint consensus](../joint-consensus.md). Until an upgrade from 0.13.0 is finalized, they still change one at a time.
`harbor-watch faults site-lost-amid-change` shows it on real processes.
