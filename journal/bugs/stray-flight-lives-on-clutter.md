# A nameless track that has left its aircraft for other plots can stay live for over 10 s, miles from the right one

- State: open
- Kind: picture
- Found by: `harbor-watch skies`
- Test: `SkiesTest.norOneThatOtherPlotsHaveLedMilesOff`

Sixteen were traced. In about half, a track had lost its aircraft, and lived on a false plot every few scans, since under a clear sky any plot within a turn's reach counted as foretold.
A flight that is young or has just been missed is now unconfirmed after a plot off its course, until one lies on it. In 300 open and 300 mixed skies that took long doubles from 5 and 9 to 1 and 5, for 0.15 points of live time.

Thirty more were traced, and three causes mended (`SkiesTest.norOneThatRestsOnASingleReport`). A run that had proven a flight kept its score, so any clutter within a turn's reach proved it
again. A false plot could stall a flight, which then passed for a ship. And an aircraft's lone fix with no velocity stayed live where it was. [Heights](../heights.md) has the figures.

What is left:

- Two aircraft cross, and their tracks swap plots for a scan or two. The judge then counts both tracks as one aircraft's. This is now over half of them.
- A sharp radar is biased by several times its stated error, so its plots of a flight start a second track, as in mixed skies 55 and 74.
- False plots fall near the course by chance, as in sky 913008. Doubting those too cost 0.6 points, and mended no more in those 600 skies.
- A false flight made of clutter and ships' plots counts as a ship's double, as in `real-coast` seed 1300008.

Doubting every young flight that is unfed for 8.5 s did not cure it, and cost 1.4 points.
