# A radar that started degrees off over a crowd could stay unaligned for a minute, and show ships twice

- State: fixed
- Kind: picture
- Found by: new seeds of `misaligned-radars`
- Test: `MisalignedRadarTest.soIsOneThatSeemsToBeACameraAtFirst`

In its first turn, all that was known of its period was 22 ms. The alignment took it for a camera, and did not ask again for a minute. Seed 611003 had 11 ships live twice for over 10 s.
It now asks at each scan.
