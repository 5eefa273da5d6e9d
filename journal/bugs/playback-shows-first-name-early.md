# The interface did not say that playback gives an identity its first name before that was heard

- State: fixed
- Kind: reads
- Found by: the audit
- Test: the audit's `names` judge

The product is unchanged: 0.9.0 does this on purpose. AIS sends a name only every six minutes, and an inquiry needs it for the minutes before too. A later name is never shown early.
The interface now says so, and the judge allows exactly that.
