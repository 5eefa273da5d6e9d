# A sound radar was taken for knocked if its plots of a crowd's named ships were missing, and those of their neighbours were not

- State: fixed
- Kind: picture
- Found by: a test of another fix
- Test: `MisalignedRadarTest.norIsItTakenForKnocked` and `MisalignedRadarTest.norHoweverTheCrowdLies`

`BiasJump` found the shift that put most plots on established tracks. In a crowd that lies in rows and is known only in part, that moved the other part's plots onto those: by 2.4° in the test.
It and the alignment now pass [one test of evidence](../radar-alignment.md#one-test-of-evidence), which knows of rows. [What is left](radar-sees-only-the-boats-beside-named-ships.md) cannot be decided from the reports.
