# An incident lacked the satellite positions that arrived after its period

- State: fixed
- Kind: reads
- Found by: an independent test of the archive
- Test: `IncidentBundleTest.aLatePositionOfThePeriodIsThereThoughItCameAfterIt`

They are filed under their arrival. An incident now also reads the late positions of the next day, and a hold keeps them. New packs list the blocks that have any; the nodes' own segments and older packs are scanned, which makes an export slower.
