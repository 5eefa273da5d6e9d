# After a fast clock was put right, no saved observation could be read

- State: fixed
- Kind: reads
- Found by: an independent test of the operator's tools
- Test: `KeptObservationsTest.whatAFastClockDatedExpiresByAgeAndHidesNothingAfterwards`

Once segments that a fast clock had dated had expired, `oldest` lay in the future, and reads left out all before it. Such segments also never expired by age.

Both now go by [running time](clock-step-wipes-history.md). A backup that was begun under the fast clock gives up its horizon too, and records a gap.
