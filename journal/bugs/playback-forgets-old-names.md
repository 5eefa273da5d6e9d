# Playback lacks a craft's name of the time once it has been renamed over twenty times since

- State: fixed
- Kind: reads
- Found by: the audit
- Test: `NameWriterTest.aNameIsFoundAtItsTimeAfterAHundredRenamings`

Former names were only in one short row of the registry. Before that row forgets a name, it is now copied to a page (`NamePages`), which
playback reads too. What remains is [the bound on all pages](former-names-are-bounded.md).
