# After an upgrade from 0.9.0, a trail of the last minutes before it can gain or swap a few points

- State: open
- Kind: reads
- Found by: the audit
- Test: none in the suite, since it needs two releases under load. `audit local --storm 1000 --seed 418300 --upgrade-from 0.9.0/harbor-watch --faults backup upgrade kill backup` showed it in its one run

Six trails of aircraft whose reports come late had one or two more points after the upgrade, and a few had moved by metres. Two changed again after a node was killed. The new points lay on the same flights. The same run from 0.12.0 changed none.

The likely cause is that each replica reads the end of the old log again, from its own checkpoint, and chooses points by the new rules. That was not confirmed, and no fix was tried.
