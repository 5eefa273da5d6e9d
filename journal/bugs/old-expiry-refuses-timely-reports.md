# After fast clocks are corrected, one sender's earlier expiries make a shard refuse others' timely reports

- State: open
- Kind: overload
- Found by: an independent test of the logs' fixes
- Test: none yet

With clocks that had been 25 s fast, 25 of 44 reports with a deadline got `overload`. 0.12.0 refuses none. `Expiries` keeps ranges of times with no sensor. It stays, since without it a report that was refused for good can be saved.
