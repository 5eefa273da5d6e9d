# *Who was here?* and playback miss a craft in about one random query in 800

- State: open
- Kind: reads
- Found by: an independent test of the archive's fixes
- Test: none yet

Each missed 1 of 840, where 0.12.0 missed 182 and 6. In one run three passages that 0.12.0 lists were missing, of which two looked real. It has not been traced.
