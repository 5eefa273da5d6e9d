# `check` ends with no verdict if a supervisor has just corrected a track

- State: fixed
- Kind: tests
- Found by: an independent test of the operator's tools
- Test: `StoredObservationsTest`

It read corrections back under the rules for ingest, which refuse their sensor's name. It now passes over them.
