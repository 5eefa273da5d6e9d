# A boot with a slow clock before `finalize` can leave 0.12.0 unable to tell two histories apart, if the cluster then goes back

- State: fixed
- Kind: data
- Found by: an independent test of the logs' fixes
- Test: `ErasTest.untilThenASlowClockDrawsNoEraBeyondTheTrueTime`

With a clock over a minute behind the log's era, a replica drew an era up to 28 days ahead. It now draws among the 60,000 [finer eras](same-boot-second-before-finalize.md) of the minute after the log's own.
