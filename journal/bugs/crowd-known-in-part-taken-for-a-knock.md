# A sound radar can be taken for knocked if its plots of a crowd's named ships are missing, and those of their neighbours are not

- State: open
- Kind: picture
- Found by: a test of another fix
- Test: `MisalignedRadarTest.norIsItTakenForKnocked`

`BiasJump` finds the shift that puts most plots on established tracks. In a regular crowd that is known only in part, it can move the other part's plots onto those: by 2.4° in the test.
It showed in one of about 85 variants of the test for [a like fault](accurate-radar-shifted-after-restart.md) of the alignment, which refuses this turn. It has not been seen on a cluster.
