# An untimed AIS backlog that took over a second to arrive at a new feed was dated up to minutes late

- State: fixed
- Kind: feeds
- Found by: a reader of the code
- Test: `BacklogTest.anAisBacklogOnANarrowLinkKeepsItsTrueTimes`

At 4,800 baud a backlog of 75 s takes 11 s. Its burst was ended by the 100 ms between two lines, or else after a second. Each piece was put in the latest minute that fitted, since no ship was known that could tell better.
A stall on a link whose ships were known was dated rightly.

A burst of NMEA now ends with a pause of 300 ms. A link's first one is [held to its end](../first-ais-backlog.md).

Cost: the first reports after a silence of 3 s wait 0.3 s instead of 0.1 s.
