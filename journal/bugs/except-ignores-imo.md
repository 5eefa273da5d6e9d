# `except` accepts an `imo:` identity and ignores it

- State: fixed
- Kind: rules
- Found by: an independent test of the watch's work
- Test: `OrderJsonTest.whatIsWrongIsNamed`

Any text with a colon was hashed as an identity. An IMO number is now refused there, since any ship can state one, and does so only minutes after its first position. A stored zone with one still holds, and must lose it when it is next saved.
