# A squawk that only the slower of two receivers hears is never shown

- State: fixed
- Kind: distress
- Found by: an independent test of the formats
- Test: `AnyReportInDistressTest.raisesOneAlarmThatHolds`

The second reception was dropped as an echo. See [saved-distress-never-shown](saved-distress-never-shown.md), which has the same cause.
