# A relay that repeats a casualty's old fixes raises a second alarm in its wake

- State: fixed
- Kind: distress
- Found by: marking one craft of each small world as in distress
- Test: `AlarmLifeTest.aRelayThatRepeatsACasualtysOldFixesRaisesNoSecondAlarm`

A relayed fix that also came late was not known for a repeat, and started a track. That is harmless while such a track is hidden, but one in distress is shown at once.

A signal that fits no track now goes to the one that took this very fix before, or that is in distress and has it in its wake.
A [rounded repeat](rounded-relay-raises-second-alarm.md) needed a rule of its own.
