# An alert that is raised before its ship's name is known shows only her MMSI, until it changes or the console is reloaded

- State: open
- Kind: console
- Found by: [a test of an exercise](replay-alerts-before-its-names.md), on busy cores
- Test: none, since it was seen once, just before a landing, and its cause is only read

A node adds the name to an alert as it sends it, and a new name makes no new version of the alert. The console's row goes by the alert alone, though it could take the name from the track. No fix has been tried.
