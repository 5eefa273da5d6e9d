# When a site comes back from a power cut, the other sites' workers start again, and a busy cluster refuses reports for up to 40 s

- State: open
- Kind: overload
- Found by: [a zone's power cut on twelve machines](../twelve-machines.md)
- Test: `SiteLossTest.soDoesOneWhoseNodesBootASecondApart`

**How it shows.** At 1,000,000 reports a second, twelve machines refused nothing when a zone lost power, and a tenth for 20 s when it came back. At 2,000,000 they refused a fifth for 40 s.
Nothing was lost, and accepted reports kept their 3 s.

**The cause.** With five copies, most shards have two in any one site. The first of those to boot cannot hear the other, so after 0.3 s it asks for [the fence](../own-raft.md#the-fence), which is an election.
In one run, all fifteen such shards had one or two within 8 s, mostly won by the node that already led. Each election starts a new worker, while its node is also sending the returning ones what they missed.
How much of the refusals is due to each of the two was not measured.

**Not tried.** While a leader answers, the fence could wait some seconds for the rest of the site. But if one more replica failed in that time, the shard would stop where it now goes on.
A worker that wins its own shard again could also keep its tracker.
