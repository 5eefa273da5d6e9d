# A radar that started degrees off showed every ship twice

- State: fixed
- Kind: picture
- Found by: an independent check of 0.9.0
- Test: `MisalignedRadarTest`, and the scenario `misaligned-radars` in `ScenariosTest`

Its plots missed every gate, so no bias was learnt. It is now [aligned by the transponders](../radar-alignment.md).
