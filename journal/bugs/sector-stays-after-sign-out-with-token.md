# An officer who signed out with an issued token kept their sector, and its alarms were silent for 60 s

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `orders.test.ts`, "a double click takes a sector, and signing out with a token gives it up"

A sector lapses with its holder's token, and signing out ends only a provider's session. `DELETE /v1/session` now has any other token leave its sectors, and the page repeats that until it is confirmed.

Screens that share one token share its sectors, so signing out at one frees them for all.
