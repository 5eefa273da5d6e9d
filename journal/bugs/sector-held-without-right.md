# A sector stays with an officer who has signed out or lost the right, so its alarms sound late or nowhere

- State: open
- Kind: access
- Found by: an independent test of access
- Test: none yet

The holder is stored once and never judged again. Holders should be checked against the tokens when they are read. No fix has been tried.
