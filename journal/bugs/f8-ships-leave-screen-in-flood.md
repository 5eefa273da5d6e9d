# In a large flood, up to a fifth of the known ships can leave the screen

- State: open
- Kind: overload
- Found by: the project's own floods, and a review of its records
- Test: `SmallNodesFloodTest`, which shows the bugs of a flood together

As few as 81.5% stayed, and 99% was missed in 4 runs of 13. A gateway that is behind sheds whole bodies, whatever ships they hold. A worker paces births by areas of 9 km,
so it cannot tell new objects in known water from the known ones. In the seeded rig, known radars lost under 1% of their rows to that.

On starved nodes the ships go when a flood of objects begins. Its [births](e2-flood-goes-unanswered.md) keep the workers busy for some ten seconds, and rows that have waited too long are
refused whatever water they lie in. With slow start, four such floods left 89 to 99% on the screen. The worst was one of two in which workers also gave way to the views. The seeded rig does not show it, even ten times slower.
Serving known water first within a sender's queue was not tried.

To see it alone, run `harbor-watch flood --data DIR --objects 3000 --times 95 --plain`, with three nodes on one core.
