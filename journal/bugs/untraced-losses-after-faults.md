# After kills on few cores, a shelving was once lost, and playback has lacked a track

- State: open
- Kind: data
- Found by: the outside audit
- Test: none, since no way to repeat it is known

- With three nodes and the audit on three cores, all nodes were killed. In the two minutes until they were timely again, a shelving was lost and a playback lacked a track.
  The judge may be wrong: it calls a shelving "not shown" if the alert became graver in the same record.
- In other recorded runs with faults, playback differed five times from what the screens had shown, and three trails had gaps, one of 24 s. [A backlog](backlog-leaves-gap-in-trail.md) left such gaps, but these runs were not repeated after that fix.
- After that fix, a nameless track had no points for 23 s around a cut of 2 s.
- With five nodes of two releases on three cores, 36 actions on alerts were misjudged or mishandled. Eight cores showed none.

None was traced. No saved observation was missing in any of them.
