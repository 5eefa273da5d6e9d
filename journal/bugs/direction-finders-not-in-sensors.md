# Direction finders are not in the list of sensors, so a dead one is not noticed

- State: open
- Kind: feeds
- Found by: an independent test of the console
- Test: none yet

A finder that sends only bearings was not in `/v1/sensors`. Not yet attempted.
