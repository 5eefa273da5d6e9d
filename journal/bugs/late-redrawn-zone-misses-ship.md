# A shard that lacks a redrawn zone for over two minutes calls no ship for it, and only warns of the period

- State: open
- Kind: rules
- Found by: a review of the fix for late zones
- Test: `RuleAlertsTest.soItDoesByARedrawnZone`

The same goes for a changed rule, and for rules about pairs or silence. [The warning](late-rules-miss-pairs-and-lists.md) tells the watch which period to look through.
The kept ways do not say what was raised on them, so judging them by the redrawn zone would call ships twice.
