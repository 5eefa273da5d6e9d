# A MAYDAY never reaches the chosen track if that track's shard is silent

- State: fixed
- Kind: distress
- Found by: an independent check of a record of clients' requests
- Test: `OfficersCallsTest.aCallFindsItsTrackOnAShardThatWasSilent`

After 2.5 s the call went to another shard, which kept nothing of the track. The alert now asks for that track every second, until it is found or every silent shard has denied it. No namesake can take it meanwhile.
