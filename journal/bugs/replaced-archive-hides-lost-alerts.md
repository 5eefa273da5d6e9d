# Once a lost archive was replaced, the closed alerts that only it had were missing with no gap

- State: fixed
- Kind: reads
- Found by: an independent test of the operator's tools
- Test: `OldAlertsTest.whatOnlyAnEarlierArchiveHadIsAGap`

The registry said that "the archive" had them, and not which. Its row now has the URL, and any other archive's is a gap, as is the part that has expired. That brought [a false gap](moved-archive-names-false-gap.md), which is the lesser harm.
