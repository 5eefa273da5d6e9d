# An identity that is taken back turns a boat's PAN-PAN into a MAYDAY with no words

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes of distress
- Test: `OfficersCallsTest.anIdentityThatIsTakenBackLeavesBothCallsAsTheyWere`

*Identify* merged two officers' alerts, and the split restored neither priority, words nor place. Where one of two alerts is an officer's, and only a given identity has brought them together, they are no longer merged, so there is nothing to restore.
