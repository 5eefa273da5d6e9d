# A ship that passed through a zone between two reports raises nothing if that part is trimmed away before the second

- State: fixed
- Kind: rules
- Found by: an independent test of the fixes of the rules
- Test: `EvidenceTest.aPassageBeforeItsZoneWasTrimmedIsCalled`

A [former shape](passage-before-a-zone-was-redrawn-raises.md) only decided where a way was cut, and the rules judged by the new shape alone.

Where the new shape finds no passage, `enter`, `exit` and `cross` now judge by each former one for the time that it held, as they do a zone's last minutes before its hours end. That includes a zone that was
moved far away. It costs each track one more search of an index for each redrawing since its last update.

On a real node, the case that showed it now raised both `cross` and `enter`.
