# One line that has lost its first bytes stops a whole log

- State: fixed
- Kind: feeds
- Found by: an independent test of the formats
- Test: `AsSavedTest.aLineThatHasLostItsStartCostsNothing`

What was left looked like a date with the year last, and the doubt about its order was fatal. After dates that begin with the year it is now no date.
The line keeps its time of day, on the day of the lines before it. At first it fell to the file's own day.
