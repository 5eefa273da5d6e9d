# With 10,000 zones over a whole coast, the rules may be far slower than in 0.12.0

- State: open
- Kind: rules
- Found by: a timing of the fixes
- Test: none yet

In three runs of three, `zones.ZoneCost 1` did not finish its first round of zones before it was stopped after 108 s. 0.12.0 finished one or two, at 1.8 to 2.2 µs an update. It has not been traced, so the fault may be the benchmark's.
