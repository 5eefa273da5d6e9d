# After a minute's outage, about one steady nameless ship in ten still gets a new id

- State: open
- Kind: picture
- Found by: the fault suite
- Test: `IdsThroughAnOutageTest.nineteenInTwentyDoSoWithNoBacklog`

The aim is one in twenty, with under one id in a thousand on another ship. [Replays](../ids-through-an-outage.md) keep 88 to 97%, by how much of the feeds' backlog comes, and how soon.
`faults minute-without-majority` fails for it: it kept 872 of 973, and passed one. Lower odds keep more, but pass more too. A better velocity from before the outage would gain on both.
