# On a busy machine, some cases of `harbor-watch faults` refuse more timely reports than they allow

- State: open
- Kind: stalls
- Found by: the fault suite
- Test: none in the suite; `harbor-watch faults amid-moves torn-tail` on 8 busy cores

Those two cases refused 8.9% and 3.8% on a full machine in 0.6.0, and none on 16 cores. The whole suite has not yet passed in one run.

On four cores of a very busy machine, `amid-moves` was void in 0.11.0, since its sender ran late: by 107 s at the usual load, and by 1.2 s at a tenth of it. The second run refused 11%, and its p99 was over 3 s.
