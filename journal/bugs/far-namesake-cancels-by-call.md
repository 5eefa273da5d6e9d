# A far namesake's cancellation ends a real alarm if it comes as a call or a late position

- State: fixed
- Kind: distress
- Found by: an independent test of the watch's work
- Test: `DistressPropertiesTest.aFarNamesakeChangesNoAlertOfACasualty`

A cancellation with no speed was never compared by place. See [whose a signal is](../whose-signal.md#whose-a-signal-is).
