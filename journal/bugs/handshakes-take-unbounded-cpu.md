# TLS handshakes from a client with no token can take any amount of CPU

- State: open
- Kind: access
- Found by: a review of the manual
- Test: none yet

Nothing bounds them. It has not been measured. A budget for each address has not been tried.
