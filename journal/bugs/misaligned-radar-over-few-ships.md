# A radar that was 1.5° off over a few ships could double one for minutes

- State: fixed
- Kind: picture
- Found by: a review of the journal
- Test: `MisalignedRadarTest.norOneAtAnchorAmongSoFewThatItIsNeverAligned`

With so few ships the radar is never aligned, and one ship's plots lie many errors off. [The rule for close tracks](../two-only-while-shown-two.md) allowed for ten errors, but only for ships under way, and a doubted echo looked only 300 m for its ship.

It now allows for fourteen, looks that far, and covers a ship at rest that no scan has seen. With 1, 2, 3, 4 and 6 ships, 16, 16, 9, 4 and 2 of 100 coasts had a long double, and now none has. That was run with no cluster.

The cost: the echo stays on the screen, unconfirmed. So does a real boat that lies that near a yacht with no echo, in clear water, until its radar has been tested or a second one sees it.
An independent test once had a lone drone doubled under a radar that was 2° off. That scene was not run again.
