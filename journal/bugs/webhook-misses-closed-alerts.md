# Closed alerts beyond 20,000 never reached a webhook that was down, and could miss a healthy archive

- State: fixed
- Kind: data
- Found by: an independent test of the limits
- Test: `WebhookSenderTest.whatTheShardsDroppedMeanwhileComesFromTheArchive`

Shards dropped them without asking anybody. A worker now asks `OldAlerts`, which looks in the archive and notes in the registry what goes. A webhook that is behind reads the archive, without holding up new alerts.
Shards keep the excess for a minute or two longer, and a node up to 40,000 more while the archive fails. Any more go to the [overflow](closed-alerts-lost-without-archive.md).
