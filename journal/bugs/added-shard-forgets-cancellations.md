# The shards of an added node knew no earlier cancellation or close

- State: fixed
- Kind: distress
- Found by: an independent check of clients' requests
- Test: `DistressSignalsTest.aShardThatIsAddedKnowsWhatHasEnded`

Each ending was mailed once, to the shards of that time. On a later one, a repeat raised a new emergency, and a former casualty's cancellation could end her namesake's alarm.

`Briefing` has the first shard tell each new one, a letter at a time. These endings are only remembered, and end nothing as they arrive.
