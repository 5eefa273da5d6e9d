# Playback lacks a craft's name of the time once it has been renamed over twenty times since

- State: open
- Kind: reads
- Found by: the audit
- Test: `NameWriterTest.aNameIsFoundAtItsTimeAfterAHundredRenamings`

Former names are in the identity's row of the registry, which has a bound. A fix needs names in history and in the archive.
