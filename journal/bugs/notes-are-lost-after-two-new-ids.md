# A nameless ship that got a new id in each of two outages no longer led to the notes on her first

- State: fixed
- Kind: data
- Found by: a review of the code
- Test: `panel.test.ts`, `FormerlyTest.soItDoesAfterASecondOutage`

This was left of [notes-are-lost-with-formerly](notes-are-lost-with-formerly.md). `formerly` names one track, the last, and the console followed it for one step.

A track's last update now keeps its `formerly`, which was wiped with the tracker's private fields. So history has it, and the console follows the chain, for up to 20 ids, and shows the notes and the trail of all.
The first test wanted `formerly` to name the first id, but that would have lost the notes on the second.

On a real node that was killed twice for 90 s, each of four ships at anchor led through both ids to her first.
