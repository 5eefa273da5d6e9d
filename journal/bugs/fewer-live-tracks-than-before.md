# In a storm about one object in a hundred is unconfirmed, where 0.5.0 had it live

- State: open
- Kind: picture
- Found by: an independent simulator
- Test: `ShortfallsTest.asManyObjectsAreLiveInAStormAsBeforeTracksCouldBeUnconfirmed`

In one full storm with a killed node, 98.6% of objects had a live track, against 99.7% under 0.5.0. The killed node's part is [mended](passing-boats-drop-from-live-after-takeover.md):
with a takeover, the share in three storms rose from 98.3% to 99.4%.

The rest are the doubts that keep close tracks from being live twice. In three hard storms of 4,000 objects, 2.3% of the tracks on the screen were unconfirmed:

| why | % of tracks | of which silent for over 5 s |
| --- | --- | --- |
| `Suspicion` | 1.7 | 44% |
| A possible echo (`Parts`), or a doubt just lifted | 0.4 | 10% |
| Lost, or short of score | 0.2 | 78% |
| Not yet proven | 0.05 | 31% |

Freezing the suspicion while a track and its rival are both silent won 0.23 points. But spells of over 5 s as two live tracks rose from 0 to 3, and live tracks on no object from 0.14% to 0.19%, so it was not kept.

Trusting two tracks that one sensor has seen together in nine of its last twelve scans won 0.27 points in five storms of 8,000. But spells of over 5 s rose from 1 to 5. Asking for ten, and for the newest scans too,
won 0.21 points in ten storms, and those spells rose from 3 to 9. Neither was kept.

Eight full storms had 99.34% live before [the rule for close tracks](../two-only-while-shown-two.md), and 99.30% after it.

Now that the rule for close tracks backs it up, `Suspicion` doubts from 0.07, and not 0.04. Twelve storms of 20,000 went from 99.10% live to 99.30%, with five spells of over 5 s either way. The test asks for 99.7%.
