# Distress as an alert

## The problem

Distress caused 92 of the first 369 bugs. It was decided in the feeds, two classes of the gateway, two of the tracker and the console. Each had its own memory, and only the track's row
outlasted a takeover. A call with no position lapsed after 15 minutes without a record, a takeover forgot a cancellation, and an acknowledgement lived in one browser tab.

Now one module, `server/alerts`, decides, and all that it knows is rows of the shard's record. [The manual](../docs/alerts.md) has the rules.

## Where an alert lives

| option | for | against |
| --- | --- | --- |
| In the controller | One table, so one alert for each identity | Distress would wait for the controller, and a signal and its alert would be two commits. |
| For good on the shard that its identity picks | The same, and a command has one address | A nameless casualty needs a second mechanism. Every signal crosses shards, and the track's `emergency` needs an answer back. Two ships with one identity must still be told apart where they are. |
| **With its track** | The signal, the track and the alert are one commit. Zones and pairs will need the same. | Nothing says where an alert or an identity is. |

Only the last was built. Its cost is paid in three places:

- **A gateway asks every shard.** Commands come from people and radios, so a record on each shard is cheap. An alert in transit is on neither side, so a sender answers "leaving" from its outbox,
  and "none has it" must be heard twice. Forwarding addresses would save messages, but need rows that expire, and do not find an identity.
- **An alert with no track seeks one.** Its shard writes to all others each second. They keep nothing that must last.
- **A cancellation goes to every shard.** That replaced four rules of the tracker that passed it to neighbours and namesakes, and the gateway's copy to the controller.

The usual story is a call by radio, and then the ship's first position, which the feed has marked. That would raise a second alert on the ship's shard, and merge it a moment later. So a shard that has
been asked for the identity keeps the new alert unpublished for up to 2 s, and sends for the old one.

## The cut in the tracker

The tracker makes a casualty of any track that gets a signal, at once, since association needs that within the step. It never clears one. `Watch` does, through `Fleet.mark`, in the same record.

- The tracker was to list the signals that it heard. It need not: a step already lists each observation with its track. That also covers the records that salvage a transfer without a tracker.
- The first version patched the row's `emergency` in place, and gave a track with no row one in the next step. A test that looked after one step failed. Writing the row again is simpler, and exact.
- A call that is known to be over still makes a casualty for the rest of its step. No row shows that.

All 155 of the tracker's tests of distress and corrections passed on the new module at the first run, but for that one.

## Slow clocks

A call that is dated before a cancellation is the cancelled one, or new from a slow clock. The arrival less the stated age is a bound that no sender's clock comes into. A sensor's earlier calls bound how slow its
clock can be. Only if both leave it open is an alert raised, with the doubt. [One form](bugs/slow-source-call-hidden.md) cannot be told from a late copy by any field.

## What the simulation found

`AlertSimulationTest` plants 15 ships and 5 aircraft in five stories, and acknowledges and closes their alerts on any node, through all the faults of the cluster simulation. The first design failed 4 of 60 seeds, all with wrong clocks.

| failure | cause | fix |
| --- | --- | --- |
| A second alert for a ship that signalled all along | A leap of the clock ended its track. An acknowledged alert that was lost counted as past. | A lost alert seeks its craft, and goes on. |
| The same | The leap counted as 15 minutes of silence. | A leap of over a minute moves the time of the last signal with it. |
| A cancelled and closed call came back | Times that lay ahead of a slow cluster clock were taken for wrong, and overwritten. | They are left, and only ignored for a word that is not ahead too. |

A further 120 seeds, with aircraft in place of ships, failed twice. A cancellation reached two alerts of one call before they had met, so both stayed; now those merge too. And a cluster clock that was 20 s slow
made a cancellation seem wrongly dated, but not its call.

One more seed failed when other changes had shifted its timing. An alert was in transit while the clock leapt ahead, and was moved back with the rest when that was undone, so it went stale. The same seed showed
[an old fault of the router](bugs/saved-report-refused-after-clock-leap.md).

Because of wrong clocks, nothing here expires by time. Closed alerts were to last 30 days, but a clock that is wrong by a month would have deleted them.

## On real nodes

Three nodes shared three cores with their clients, and 3,000 ships reported each second. Four officers raised 484 alerts, by marked fixes and by calls with and without a track, and acknowledged them on any node.
Two nodes were killed and restarted in turn. Each call had exactly one alert, none by a merge, and no acknowledgement was lost. It is one run.

| answer, with its resends | calm: median, worst | with the kills |
| --- | --- | --- |
| A call | 70 ms, 166 ms | 70 ms, 469 ms |
| An acknowledgement | 21 ms, 87 ms | 24 ms, 538 ms |

Then four sensors sent 30,000 false beacons in 3 s. That left 19,833 open alerts, twelve of them for storms, and a call from another sensor was answered within 0.6 s throughout. The bound protects the
cluster, but no officer can work such a list, and nothing yet closes many alerts at once.

## Left open

- Closed alerts belong in history, under its retention. Until then a shard keeps 20,000.
- A command costs a record on every shard. At hundreds of shards, an action should first try the shard that last published its alert.
