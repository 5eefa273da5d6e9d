# In a deep overload, saved reports may never be published

- State: open
- Kind: data
- Found by: a run of `faults overload-both`
- Test: none yet

One run on busy cores reported this 90 times, and the checker declared that run void. Its examples were all sent at 0.00 s, so the fault may be the record's. It is not traced.
