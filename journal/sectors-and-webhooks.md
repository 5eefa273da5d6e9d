# Who an alert calls, and how it leaves the cluster

**The problem.** Every alert sounded on all 200 screens, a dead radar showed only under Health, and no other system could be told.

## Sectors are decided on the screen

The other option was a row's field: the worker would name the holder, and mark an alert as escalated after 60 s. That gives every waiting alert a new version at each relief, and makes workers wait for the controller's state.
But the answer follows from the alert's place and age, and the list of sectors. So each console works it out, and the cluster only keeps that list. A console that cannot get the list sounds for everything.

A hold has no heartbeat. An officer who walks away still holds the sector, and the 60 s cover that. Nothing shows that a supervisor is at a screen either, so after two minutes an alert sounds for all. An emergency always does.
The escalation is therefore not on record, but `raised` and `acknowledged` show it.

## A dead sensor

The node that already judged the sensors sends the whole list of dead ones to shard 0 every 5 s. A list needs no retry and no memory, so a new judge just carries on. Sending only changes would have needed both.
`/v1/sensors` calls a busy sensor silent after about 15 s. In a storm most feeds are silent for up to 40 s, so an alert waits for 45. A judge must also have listened for that long, or each restart of the cluster would raise one for every sensor.

## Webhooks go by time

The stream's cursor lasts a minute, and a receiver can be down for a day. Closed alerts stay in their shards, so the sender reads those that changed since a saved time, less 30 s. It leaves that time alone while a shard is missing.
The cost is that a receiver gets the newest version, and not every one. A closed alert that 20,000 later ones have crowded out of its shard is not sent.

`WebhookTest` has three real nodes, a receiver that is down at first, and a kill of the sending node. None of this has been timed under load.
