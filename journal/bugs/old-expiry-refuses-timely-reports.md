# After fast clocks are corrected, one sender's earlier expiries make a shard refuse others' timely reports

- State: fixed
- Kind: overload
- Found by: an independent test of the logs' fixes
- Test: `WrongClockTest.itBindsNoOtherReportOnceItsTimeComesAgain`

With clocks that had been 25 s fast, 25 of 44 reports with a deadline got `overload`. `Expiries` kept ranges of times with no sensor. It now also keeps the
highest `seq` that it refused, in 512 buckets of sensors, and binds no report above that. The same case refuses none.

**What it costs.** The row can reach 6 KB. A sensor that shares a bucket with one of higher numbers is still refused, explicitly, until the refused times have passed.
