# Ships in a crowd, or under one far radar, are not all shown in their places

- State: open
- Kind: picture
- Found by: the `one-radar`, `harbor` and `crowd-appears` scenarios
- Test: `ShortfallsTest.aHarborUnderOneRadarIsComplete`

An anchorage in which all ships swing is about 80% complete. A crowd that appears at once takes half a minute to fill. Where plots' errors are as large as the gaps between ships, any track finds plots,
so a new one is shown only after many scans. Showing them sooner doubles ships.

The shortfall in `one-radar`, which the test plays, is of another kind: the ships have tracks, but over 50 m off. On three seeds, 92.1% are matched within 50 m and 99.7% within 150 m. With no bias or
other quirk in the sensor it is 96.9% within 50 m. One radar with no transponders has nothing to learn its bias from, so only the rest could be won.

Ships that lie [within one resolution cell](ships-in-one-resolution-cell.md) are another matter.

A calmer filter was tried, which expects a course to hold for 150 s and not 30. In eight runs of `one-radar` it took the screen from 95.7% to 96.1%, and on the real radar from 91.4% to 91.9%, with no long double.
But boats that turn sharply were off the screen nearly three times as long, and `skies` and `worlds` were a little worse. It was not kept.

The calmer filter was then tried below 7 m/s only. Six runs of `one-radar` went from 96.65% to 96.82%, and the real radar from 87.6% live to 88.3%, but 1,500 small worlds had 9 long doubles against 8. It was not kept.
