# A receiver that kept failing was called silent later each time

- State: fixed
- Kind: feeds
- Found by: an independent test of the console
- Test: `SourceHealthTest.aBusySourceIsCalledSilentAsSoonInItsThirdOutageAsInItsFirst`

A UDP receiver was stopped three times. It was called silent after 30 s, about 110 s and 270 s.
Each outage was taken for a usual gap, up to what was already allowed, and three times that was then allowed.

A break in a steady run now teaches nothing, as for sensors. A source that has become quiet is still learnt, from its second long gap on.
