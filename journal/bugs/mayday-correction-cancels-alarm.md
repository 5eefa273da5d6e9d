# A text that corrected a MAYDAY cancelled it

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes
- Test: `AisSignalsTest`, in its table of texts

[The phrases that were added](more-safety-texts-misjudged.md) matched anywhere, so "MAYDAY IGNORE EPIRB POSITION WE ARE IN THE RAFT" ended the alarm. They now count only as the whole text.
No release had this.
