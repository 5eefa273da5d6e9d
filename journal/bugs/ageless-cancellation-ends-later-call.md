# A cancellation with no `signal_age_ms` ends a call that is dated up to 5 s after it

- State: fixed
- Kind: distress
- Found by: a reading of the code and the manual
- Test: `AlarmLifeTest.aCancellationWithNoAgeEndsNoCallThatItsSensorDatesAfterIt`

The 5 s allowed for a caller's fast clock, which the call's arrival now bounds. See [what has ended](../whose-signal.md#what-has-ended).
