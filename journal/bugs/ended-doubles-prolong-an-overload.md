# With zones, an overload's ended tracks use up the rules' time, which delays alerts and prolongs the overload

- State: fixed
- Kind: overload
- Found by: [a profile of the national service](../national-worst-seconds.md)
- Test: `EvidenceTest.hundredsOfDoublesThatEndTogetherInAFullShardHoldUpNoAlert`, `aDoubleIsComparedWithWhereItsShipIsNowWhateverTracksHaveEndedMeanwhile`

**How it showed.** A new national cluster refused 23% of its seconds 10 to 40, with a third of its cores idle. Zones took 7 to 9 µs a report there, and under 3 later.

**The cause.** A track that ends unconfirmed is compared with all others, in case it was a double. Each comparison was a cache miss, and an overload ends many such tracks. About a hundred spent a step's budget,
after which every other update that needed judging had to wait in a row of the record.

**The fix.** What rules most tracks out lies in one flat array, which follows each update. The answers are the same.

**A wrong guess** was that the compilers kept those seconds slow. They had a tenth of the CPU by then.
