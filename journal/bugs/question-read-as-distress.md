# A question or advice about distress raised an alarm for its sender

- State: fixed
- Kind: distress
- Found by: an independent test of 0.9.0
- Test: `SafetyTextTest`

A text was a call unless a listed phrase excused it, so each new wording was a false alarm. Now only the form of a call is one, and other talk of trouble is a warning that shows the words.
[The entry](../safety-texts.md) has the trials.
