# After a minute's outage, about one steady nameless ship in ten still gets a new id, and in two runs with 60,000 objects all did

- State: open
- Kind: picture
- Found by: the fault suite
- Test: `IdsThroughAnOutageTest.nineteenInTwentyDoSoWithNoBacklog`

The aim is one in twenty, with under one id in a thousand on another ship. [Replays](../ids-through-an-outage.md#the-second-model) keep 93%, or 98% if the feeds' backlog comes first.
`faults minute-without-majority` fails for it: its last run kept 257 of 291, and passed none of those. Two runs in which the nodes were slow to return kept 44 and 58%.
Lower odds keep more, but pass more too, and a wrong id is worse than a new one.

**At the brief's size it kept none.** [Two runs with 60,000 objects](../promises-of-0.14.0.md), on six and on 14 cores, kept 0 of about 7,600 steady ships' ids, and passed none to another ship. In the second, the nodes were back in 3 s.
Both are void, since the checker's sender ran 34 s late. Whether that or the product is the cause was not traced. The real runs above had smaller coasts.
