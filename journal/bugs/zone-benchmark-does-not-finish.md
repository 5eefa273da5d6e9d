# With 10,000 zones over a whole coast, the rules may be far slower than in 0.12.0

- State: open
- Kind: rules
- Found by: a timing of the fixes
- Test: none yet

In three runs of three, `zones.ZoneCost 1` did not finish its first round of zones before it was stopped after 108 s. 0.12.0 finished one or two, at 1.8 to 2.2 µs an update. Its set-up takes about half of that time.

Samples of its stack show it in `Docket.catchUp`, so the rules' new budget is putting updates off at this load. How late their alerts then come was not measured.
