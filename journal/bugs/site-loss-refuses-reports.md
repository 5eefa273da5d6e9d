# Losing a site at the national peak refuses 21 to 36% of reports

- State: open
- Kind: overload
- Found by: a review of the records
- Test: none yet

See [the runs](../site-loss.md).
