# An untimed AIS backlog at the start of a link can be dated whole minutes late, if it drains slowly or cannot be held to its end

- State: open
- Kind: feeds
- Found by: a reader of the code
- Test: `BacklogTest.soDoesAFirstOneThatDrainsSlowly`

An AIS report states only its second. With no earlier fix of its ship, only the backlog's end tells the minute. Tag blocks with times avoid this.

[Holding the first burst](first-ais-backlog-on-narrow-link.md) was written and run. It goes by the gain in each second, which at twice the usual pace is lost among the ships' own seconds, and it must let out distress, and a report that would be 25 to 30 s old if its minute were the latest.
