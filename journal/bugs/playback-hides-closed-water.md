# Playback does not mark a time in which full disks let no report be saved

- State: open
- Kind: reads
- Found by: an independent test of the core
- Test: none yet

Live views [announce it](nearly-full-disks-empty-picture-unannounced.md). Empty records go on committing, so history finds no stall, and `frozen` is empty.
