# A radar that is 1.5° off over a few ships can double one for up to 52 s

- State: open
- Kind: picture
- Found by: a review of the journal
- Test: `MisalignedRadarTest.aRadarThatIsALittleOffOverSixShipsDoublesNone`

It was first seen in [one of 360 random coasts](../radar-alignment.md). Of 400 coasts with just six ships within 4 to 12 km, 25 had a double of over 10 s, with one tracker or with two.

No fix has been tried. Pooling the evidence of several shards would not be enough, since one tracker shows it too.
