# The checker counted an outage as part of a double

- State: fixed
- Kind: tests
- Found by: the fault suite
- Test: `PictureScorerTest.aSpellGoesOnAcrossAnOutageWhichAddsNothingToIt`

The picture is not scored once the stream has been silent for 5 s. But a spell was measured by the clock, so two samples on either side of a reboot made one of 12 s.
It is now measured in samples. The outage does not end it either: 5 s before and 6 s after are still a breach.
