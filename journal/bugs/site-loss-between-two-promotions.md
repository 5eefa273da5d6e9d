# A site that is lost just as a moving shard has four voters, two of them there, stops that shard until it returns

- State: open
- Kind: stalls
- Found by: a developer
- Test: none yet

Voters change one at a time, so a log passes through an even number, as a rule for one commit. This comes from reading. Only joint consensus would close the gap.
