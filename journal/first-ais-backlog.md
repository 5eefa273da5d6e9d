# A link's first AIS backlog

An AIS report states only its second. On a new link no ship is known, so only the end of a backlog tells its minute. The feed held a first burst only while it gained 2.5 s a second,
and for 30 s at most. A link that began 85 s behind and ran at twice the pace had all 400 reports saved with times up to 87 s late.

| option | result |
| --- | --- |
| Refuse while the seconds outrun the arrivals | Never wrong, but throws away what the end would date. Not built. |
| Hold until the link pauses | Wrong by a minute if it breaks off 65 s behind, which looks like 5 s. Not built. |
| **Hold until the link keeps pace, and refuse if it falls silent first** | Right in simulated links of 2 to 40 ships, 15 to 130 s behind, at 1.5 to 5 times the pace. Chosen. |

`FirstBacklog` compares the median lags of two halves of the last 2 to 8 s. What is over 30 s old when it is let go is stored as late positions.
A quick backlog still ends at its first pause. A ship that signals is let through at once, in the latest minute that fits.

The first version went by the gain alone. On live links whose relays scatter the seconds, it held reports for over 20 s or refused them, in 4 of 9 simulated kinds of link.
So a backlog must also keep its seconds in order, in four steps of five. `LinkClockTest.aLiveLinkIsSoonLetGo` now passes all 1,800 links.

## What it costs

- A busy link's first reports wait 2 s, where they waited 1 s. Those whose seconds are over 4 s off the present wait up to 6 s. A quiet, timely link waits no longer than before.
- The ships of a slow backlog are off the screen until it has drained, even one that began only 20 s behind. That cannot be told from 80 s.
- What is held is in memory, so a kill loses it. At 200,000 messages it is logged, and the link is then taken as live.
