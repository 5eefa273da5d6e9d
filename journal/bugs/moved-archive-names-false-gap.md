# After an archive is moved whole to another URL, reads of old alerts name a gap though nothing is missing

- State: open
- Kind: reads
- Found by: an independent test of the fixes
- Test: `OldAlertsTest.anArchiveThatIsMovedWholeLeavesNoGap`

The alerts are all read. But an archive has no identity, so [only its URL](replaced-archive-hides-lost-alerts.md) tells it from a replacement. No fix has been tried.
Left to try: the registry notes one alert that only the archive has, and a node looks for that under a new URL.
