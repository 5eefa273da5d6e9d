# Renaming a ship changes its name in earlier playback and exports

- State: open
- Kind: reads
- Found by: an independent test of the console
- Test: `playback.test.ts`, "a ship that was renamed"

History records a track's identity at each point, but takes the name from the directory when it is read. The directory keeps one name for each
identity, with no time. So an inquiry sees today's name on yesterday's track. The identity is right.

A fix needs the directory or the history to keep former names with their times, which changes what is stored and backed up. It has not been tried.
