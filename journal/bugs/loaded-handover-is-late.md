# Handing over a loaded worker on starved cores delays accepted reports by 3 to 4 s

- State: open
- Kind: overload
- Found by: a review of the records
- Test: `ShortfallsUnderLoadTest.aSlowHandoverSavesNothingLate`

See [slow nodes](../slow-nodes.md), and run `harbor-watch faults starved upgrade`. Warming the heir first has not been tried.

A new worker takes what piled up at any age, so that an outage costs no report, and it cannot tell a slow handover from one. A later run of `starved` passed, with a worst 10 s of 0.4 s. `upgrade` was not run again.
