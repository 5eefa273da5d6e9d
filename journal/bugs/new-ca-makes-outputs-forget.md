# After `remove`, the new `ca.pem` made `cot`, `nmea` and `asterix` forget what their receivers had been told

- State: fixed
- Kind: distress
- Found by: an independent test of the operator's tools
- Test: `ClientOptionsTest.aClustersIdentityOutlastsTheRemovalOfANode`

TAK's alert of a call that had been cancelled meanwhile stayed for good, and boats' numbers passed to other boats. The default state file was named by the whole text of `ca.pem`, which `remove` writes anew.

It is now named by the authority's key. A file under the old name is moved to the new one, or else the fix itself would have made each output forget once. An output that goes back to 0.14.0 does forget, unless it is given `--state`.
