# An alert's 101st note deletes its first

- State: fixed
- Kind: data
- Found by: a reading of the limits
- Test: `AlertLogTest.aFullAlertRefusesANoteButNeitherAnAcknowledgementNorAClose`

An alert is written whole at each change, so its notes need a bound. A merge of two alerts dropped notes in the same way.

No officer's note is dropped now. The 101st is refused with 409, but notes that come with an acknowledgement or a close have room for 100 more, and one whose action changes the alert is always kept.
The system's own remarks are counted apart. A sender can cause them without end, so the oldest of 100 still goes, though never one that records a kind of emergency.
