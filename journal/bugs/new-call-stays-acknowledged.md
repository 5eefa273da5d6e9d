# A new call comes up as acknowledged if the console missed the end of the one before

- State: fixed
- Kind: distress
- Found by: an independent test of the console
- Test: `distress.test.ts`, "a new call is raised though the page missed the end of the last"

While a browser was off the network for 25 s, a ship cancelled and called again. The row stayed acknowledged, since the page knew of an end only if a poll saw it.

After a failed poll, or 6 s without one, the page now asks `/v1/history` whether the track was shown without its alarm. It raises the alarm again if so, or
if four tries give no answer. A call without a position is raised again if its time has changed. To put the alarm's beginning into `/v1/emergencies` would
need a new field in the tracker's state and in every update. To drop acknowledgements after every gap would raise them each minute in a background tab.

Cost: one read of history for each acknowledged alarm after a gap. The tester's case passes in Chromium on a real node. Alarms without an identity or
a position, and gaps by a takeover, were not run. See also [the remainder](new-call-between-two-polls.md).
