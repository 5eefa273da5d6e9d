# A supervisor's end or merge wears off early, by as long as the ship had been silent

- State: fixed
- Kind: picture
- Found by: an independent test of the corrections
- Test: `CorrectionsTest.theTenMinutesCountFromTheOrderAndNotFromTheLastReport`

The ten minutes counted from the birth of the suppressed track, which was the time of the object's last report. It is now the time of the order, which the row keeps as it did the other.
