# A nameless ship that gets a new id in each of two outages no longer leads to the notes on her first

- State: open
- Kind: data
- Found by: a review of the code
- Test: `FormerlyTest.soItDoesAfterASecondOutage`

This is left of [notes-are-lost-with-formerly](notes-are-lost-with-formerly.md). `formerly` names one track, the last, and the console follows it for one step. The first track and its notes still exist. No fix has been tried. The console could follow the chain.
