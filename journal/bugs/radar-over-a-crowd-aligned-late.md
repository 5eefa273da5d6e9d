# A radar that started over 4° off, above a dense harbor, could take 13 s to be aligned, and show ships twice for that long

- State: fixed
- Kind: picture
- Found by: new seeds of `misaligned-radars`
- Test: `ScenariosTest.aRadarThatStartsFarOffOverTheHarborIsAlignedInTime`

Until its site was known, its scatter was learnt from the wrong tracks, and grew. The [search](../radar-alignment.md) had the right angle after 8 and 11 s, but with such errors any angle fitted as well.
The alignment now takes an unstated error as 30 m at most until the site is known. Over nine seeds, the longest double went from 13 s to 9, and those over 5 s from 8 a run to 4.
No sound radar was turned in the first 16 s of six full coasts and six harbors, nor in 40 s of six small coasts.
