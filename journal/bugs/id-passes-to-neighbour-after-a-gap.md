# After an outage or lost scans, a ship's id can pass to a neighbour, and most nameless ships in busy waters get new ids

- State: open
- Kind: picture
- Found by: a review of the journal
- Test: `OutageTest.twoBoatsThatKeepTheirCoursesThroughAnOutageKeepTheirIds`

Earlier fixes each left some of this:

- One of 48 replays with [lost scans](id-passes-to-neighbour-while-scans-are-lost.md) had a double of 14 s.
- [After outages](b10-name-passes-between-ships.md), 25 of 7,013 named ids were on another ship, before the cures of 0.11.0. That has not been counted since.
- In busy waters, most nameless ships get new ids instead, with no trail or notes. The test shows this one. Two boats that have changed places unseen give the same reports as two that have not, so keeping the ids would pass some on.

A new id whenever a neighbour fits as well [mended short outages](id-passes-to-neighbour-in-short-outage.md). [Bent trails](neighbours-backlog-bends-trail.md) and [a cell that moves while closed](cell-move-forgets-closed-areas.md) are mended too.
