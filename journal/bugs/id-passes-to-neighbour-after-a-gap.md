# After an outage or lost scans, a ship's id or name can pass to a neighbour

- State: open
- Kind: picture
- Found by: a review of the journal
- Test: `OutageTest.norIsItAfterALongerOutage`

Four earlier fixes each left some of this:

- A neighbour that closes in during an outage of under 30 s [gets the lost ship's id](trails-jump-after-outage.md). The test shows this one. A trail also jumped 318 m with no merge.
- One of 48 replays with [lost scans](id-passes-to-neighbour-while-scans-are-lost.md) had a double of 14 s.
- [After outages](b10-name-passes-between-ships.md), 25 of 7,013 named ids were on another ship, before the cures of 0.11.0.
- A cell that moves [forgets which areas overload has closed](ships-doubled-in-deep-overload.md).

Left to try: a new id whenever a neighbour fits as well, and moving the closed areas with a cell.
