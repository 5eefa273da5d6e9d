# A change of role at the provider changes the console's buttons only after a reload

- State: open
- Kind: console
- Found by: an independent test of the console
- Test: none yet

The page asks `/v1/whoami` once. A disabled person is also told only that the token is unknown. No fix has been tried.
