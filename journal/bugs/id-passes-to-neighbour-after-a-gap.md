# After an outage or lost scans, a nameless ship's id can pass to a neighbour that has come to her very place

- State: open
- Kind: picture
- Found by: a review of the journal
- Test: `SteadyReportsTest.norIfTheyHaveSpedUpToDoSo`

Ships that hold their course [keep their ids through an outage](../ids-through-an-outage.md). One that has come to where a neighbour's course leads, and moves as that did, gives the
reports that the neighbour would have given. So a little under one id in a thousand passes to another ship, mostly from one that has turned. Up to 0.13.0 none did, and none was kept.
Two ships in company that can have changed places at their own speed [now get new ids](../ids-through-an-outage.md#ships-that-can-have-changed-places). The test has two that sped up to do so, which no rule that keeps ids can tell. A whole line that moves over by one place [is now noticed](../ids-through-an-outage.md#the-second-model).

Earlier fixes each left some of this too:

- One of 48 replays with [lost scans](id-passes-to-neighbour-while-scans-are-lost.md) had a double of 14 s.
- [After outages](b10-name-passes-between-ships.md), 25 of 7,013 named ids were on another ship, before the cures of 0.11.0. That has not been counted since.

A new id whenever a neighbour fits as well [mended short outages](id-passes-to-neighbour-in-short-outage.md). [Bent trails](neighbours-backlog-bends-trail.md) and [a cell that moves while closed](cell-move-forgets-closed-areas.md) are mended too.
