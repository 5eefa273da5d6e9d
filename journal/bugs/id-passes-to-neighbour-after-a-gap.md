# After an outage or lost scans, a ship's id, name or trail can pass to a neighbour

- State: open
- Kind: picture
- Found by: a review of the journal
- Test: `OutageTest.norAfterAShortOutage`

Earlier fixes each left some of this:

- After a takeover or a short outage, a neighbour's late plots can [bend a named ship's trail](backlog-leads-named-ship-off.md) by over 120 m, about once among 1,500 objects. The test shows this one.
  The bound that serves after a long outage would also refuse the plots of a ship that has really turned.
- One of 48 replays with [lost scans](id-passes-to-neighbour-while-scans-are-lost.md) had a double of 14 s.
- [After outages](b10-name-passes-between-ships.md), 25 of 7,013 named ids were on another ship, before the cures of 0.11.0. In busy waters, most nameless ships get new ids instead, with no trail or notes.
- A cell that moves [forgets which areas overload has closed](ships-doubled-in-deep-overload.md).

A new id whenever a neighbour fits as well [mended short outages](id-passes-to-neighbour-in-short-outage.md). Left to try: moving the closed areas with a cell.
