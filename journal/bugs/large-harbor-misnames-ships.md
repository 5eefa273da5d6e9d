# In a harbor of 20,000 ships, 1.2% of names are wrong, and ids switch 20 times an hour

- State: open
- Kind: picture
- Found by: a review of the journal
- Test: none yet

[The same run](../tracker-in-a-crowd-again.md) has 33 long doubles, counting unconfirmed tracks. It has not been traced; the census's cap is the first thing to check.

A minute of `harbor` with 2,000 ships has under 0.01% wrong names, so a run of that size does not show it.
