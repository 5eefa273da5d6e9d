# After a takeover or a change of shard, a late relay can raise a second alarm astern of a casualty that has turned

- State: open
- Kind: distress
- Found by: the fix for [rounded relays](rounded-relay-raises-second-alarm.md)
- Test: `AlarmLifeTest.norDoesOneAfterATakeover`

A casualty's past places are not in its row. Until the relay reaches those that the new worker has seen, its signals cannot be told from a second casualty's, and in doubt the alarm is raised.
The second alarm then merges into the first, if both are on one shard, so it lasts about as long as the relay's delay. Storing the places with the track would cure it, and was not tried.
