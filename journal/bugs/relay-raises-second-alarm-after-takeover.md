# After a takeover or a change of shard, a late relay can raise a second alarm astern of a casualty that has turned

- State: fixed
- Kind: distress
- Found by: the fix for [rounded relays](rounded-relay-raises-second-alarm.md)
- Test: `AlarmLifeTest.norDoesOneAfterATakeover`

A casualty's past places are not in its row. Until the relay reaches those that the new worker has seen, its signals cannot be told from a second casualty's, and in doubt the alarm is raised.
The second alarm then merges into the first, if both are on one shard, so it lasts about as long as the relay's delay.

## The fix

The places are now in the track's notes. A point every 5 s for half an hour would be 7 KB, written again with each fix. So they are kept as straight legs, at most 40, and the notes change only when the casualty turns.
