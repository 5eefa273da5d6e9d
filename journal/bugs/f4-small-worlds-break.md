# About one small random world in fifteen has a craft that is hidden, misplaced or doubled for a while

- State: open
- Kind: picture
- Found by: `harbor-watch worlds`
- Test: `BrokenWorldsTest.aSteadilyReportedCraftIsShownOnceAndInItsPlace`

The aim is one in 500. There is no one cause. Shrunk worlds show mostly boats in company whose plots merge, hulls that give two plots, boats under a radar that has been
moved, and aircraft whose fixes are dated in whole seconds. `harbor-watch worlds --shrink 30` lists them. The test holds one world for each symptom. No fix has been tried.
