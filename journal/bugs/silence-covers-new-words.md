# Silence covers an alert that sounds again, and a merged alert's log says that it was closed

- State: fixed
- Kind: distress
- Found by: a reading of the code
- Test: `casualties.test.ts`, "a silenced call sounds again for new words"

*Silence* went by an alert's priority and kind, so new words stayed quiet for up to 30 s. It now goes by the version. The log of a merged alert says that it was merged.
