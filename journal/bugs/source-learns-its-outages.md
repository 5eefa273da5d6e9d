# A receiver that keeps failing is called silent later each time

- State: open
- Kind: feeds
- Found by: an independent test of the console
- Test: `SourceHealthTest.aBusySourceIsCalledSilentAsSoonInItsThirdOutageAsInItsFirst`

A UDP receiver was stopped three times. It was called silent after 30 s, about 110 s and 270 s.
`SourceHealth.onBytes` takes each outage for a usual gap, up to what was already allowed, and then allows three times that. So each outage triples the wait, which fades only over hours.
