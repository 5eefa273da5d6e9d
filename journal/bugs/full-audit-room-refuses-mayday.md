# An officer whose room in the audit log was full could not enter a MAYDAY

- State: fixed
- Kind: distress
- Found by: a reading of the code for causes
- Test: `AuditEventsTest.aFullRoomRefusesNoCallOfDistress`

Signing in, acknowledging and closing had a second share of room, and calls had none. A second share can fill too, so a call is now logged and never refused, as an admin's work is.
