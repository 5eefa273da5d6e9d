# A radar that is 1.5° off over a few ships on two shards can double one for up to 20 s

- State: open
- Kind: picture
- Found by: a review of the journal
- Test: `MisalignedRadarTest.norDoesItWhereEachShardHasTooFewToAlignIt`

Of 400 coasts with six ships within 4 to 12 km, 25 had a double of over 10 s, for up to 52 s. Most ships' plots still fit, so the radar passes its test, and one ship's lie four to seven errors off.

Now [the rule for close tracks](../two-only-while-shown-two.md) counts ten errors as close for a ship under way that scans miss (`MisalignedRadarTest.aRadarThatIsALittleOffOverSixShipsDoublesNone`). Two of the 400 are left, of 13 and 19 s, both on two trackers.
Doubting only while the search for a turn leans towards one mended none.

An independent test also had a lone drone live twice for minutes under a radar that was 2° off. A ship whose offset then shrinks may keep an unconfirmed twin.
