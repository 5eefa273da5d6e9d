# An untimed AIS backlog at the start of a link is dated whole minutes late if its seconds look like a live link's

- State: unavoidable
- Kind: feeds
- Manual: feeds.md
- Found by: a reader of the code
- Test: none

An AIS report states only its second. A link that is a steady minute behind sends the same bytes as a live one. So, for seconds on end, does one that gains under a quarter of a second each second, or a quiet one whose first seconds are those of the present.
A ship in distress is not held, so her minute may be wrong too. Tag blocks with times avoid all this.
