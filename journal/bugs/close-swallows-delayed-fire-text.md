# A delayed text or call is dropped if a later, different one of its ship has been closed

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `DistressSignalsTest.aCloseCoversNeitherWordsNorAKindThatItsOfficerNeverSaw`

Everything dated before the closed signal passed for a repeat. A close now covers only the kinds and texts that its alert had.
